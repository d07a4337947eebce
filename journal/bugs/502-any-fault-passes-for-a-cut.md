# 502. The judge takes any fault in a site for a cut

**Status:** open.

**Found by** a model reviewing the fault checks.

**How it showed.** It passed a superseded step that was served 470 s late, with no link cut.

**Cause.** `Fault.may_part` is true for any fault inside either site, and for 20 s after it.

**Fix.** None yet.

**Tests.** `test_the_loss_of_one_node_parts_no_sites` in `tests/promises/test_judge_excuses.py`, expected to fail.
