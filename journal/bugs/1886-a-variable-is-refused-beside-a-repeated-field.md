# 1886. A variable is refused beside a field that attempt 0 repeated

**Status.** Fixed. The mistake was the model's.

**Found by.** The reference model, in a pinned history.

**How it showed.** Orca has an unnumbered field, and attempt 0 saves the same bytes at Lynx behind a cut. The cut heals, and Orca is cut off. Attempt 2 then adds a variable at Orca, and gets `Conflict`. The model expected it to be saved. Nothing is lost.

**Cause.** By [the manual](../../docs/attempts.md#when-the-link-returns), equal bytes from both sides of a cut are copies, and both belong to the higher attempt. An unnumbered field ranks below the run's highest attempt, even if that is 0. So Orca's field is attempt 0's, and attempt 2 may not add a variable beside it. That attempt 0 never takes over a step does not matter, since this rule holds for half a step too. The model gave both fields the rank 0, and so left Orca's unnumbered.

**Fix.** In the model, a numbered field ranks above an unnumbered one of the same rank. It now demands the `Conflict`. The lake is unchanged.

**Cost.** None.

**Tests.** `test_an_unnumbered_field_belongs_to_attempt_0_if_that_repeated_it_behind_a_cut` in `tests/simulations/test_taking_over.py`.
