# 2030. Fill in misses work behind cut

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx saves a restart and a second run **after** it is cut off. Two answers at Orca are called whole. With Lynx up, one has another value and one is refused. The manual allows it, and the brief does not.

**Cause.** By reading: `Judge.rule` in `gateway/coordinator/judging.py` fills in keys by what the silent site was last known to hold.

**Fix.** None has been tried.

**Tests.** `test_work_behind_a_cut_is_not_passed_over` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
