# 1886. A variable is refused beside a field that attempt 0 repeated

**Status.** Open.

**Found by.** The reference model, in a pinned history.

**How it showed.** Orca has an unnumbered field, and attempt 0 saves the same bytes at Lynx behind a cut. The cut heals, and Orca is cut off. Attempt 2 then adds a variable at Orca, and gets `Conflict`. The model expects it to be saved. Nothing is lost.

**Cause.** Not traced. The lake seems to count the field as attempt 0's, and the model as unnumbered. Nobody independent has judged which the manual means.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_a_variable_joins_an_unnumbered_field_that_attempt_0_repeated_behind_a_cut` in `tests/simulations/test_taking_over.py` is expected to fail. The history agreed under the rules and the model of format 5.
