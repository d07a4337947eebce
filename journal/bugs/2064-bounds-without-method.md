# 2064. Bounds without method

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Monthly means with bounds and mid-month times, but no method over time, are saved as instants. `date=all` is then refused with 1,377 fields absent, until the run is declared irregular. Two real files do this.

**Cause.** By reading: `times_of` in `client/cf/times.py` ignores the bounds unless `cell_methods` names time.

**Fix.** None has been tried.

**Tests.** `test_bounds_without_a_method_make_a_whole_series` in `tests/cf/test_times_of_real_files.py` is expected to fail.
