# 2761. A step that fills a gap passes an earlier one

**Status.** Fixed.

**Found by.** A model testing the core.

**How it showed.** One site's clocks were 45 s ahead while it corrected a field. A third site later added a variable to an older step. A late subscriber got that step before an earlier one, which then came as a `backfill`.

**Cause.** A step that was saved behind another site's later steps took its turn by the clocks alone, while the earlier step waited behind the withdrawal.

**Fix.** Such a step also waits for an earlier one that another log has next.

**Cost.** None.

**Tests.** `test_a_step_that_fills_a_gap_waits_for_an_earlier_one_though_a_clock_is_ahead` in `tests/gateway/test_merging.py`.
