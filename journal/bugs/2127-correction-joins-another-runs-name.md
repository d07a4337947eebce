# 2127. Correction joins another runs name

**Status.** Open.

**Found by.** A model trying to break a fix.

**How it showed.** No fault. Two runs are called `ctl` at two sites. A correction of one at the other's site goes under that site's `ctl`, and `withdraw("ctl", free=True)` then frees both. The joining is new; 00f00b94 frees both even with no correction.

**Cause.** By reading: `under_old_names` takes a name that means another run here, and `check_names_agree` passes once one site has both.

**Fix.** None has been tried.

**Tests.** `test_a_correction_joins_no_other_run_of_its_name` in `tests/cluster/simulations/test_names_of_corrections.py` is expected to fail.
