# 2064. Bounds without method

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** Monthly means with bounds and mid-month times, but no method over time, are saved as instants. `date=all` is then refused with 1,377 fields absent, until the run is declared irregular. Two real files do this.

**Cause.** By reading: `times_of` in `client/cf/times.py` ignores the bounds unless `cell_methods` names time.

**Fix.** Where the bounds are the calendar's months, the times lie amid them and no method is stated, the fields cover those months and count as means, as GRIB's monthly instants do. Other bounds without a method stay those of snapshots, since tools add bounds to any axis.

**Cost.** Such fields now have the date of their month's first day. Withdraw those that an earlier release saved, and ingest the files again.

**Tests.** `test_months_without_a_method_are_periods` in `tests/cf/test_ordinary_files.py`, and `test_snapshots_with_bounds_stay_snapshots` in `tests/cf/test_times.py`.
