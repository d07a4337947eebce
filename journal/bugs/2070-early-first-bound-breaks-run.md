# 2070. Early first bound breaks run

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** CLM's first monthly mean begins half an hour early, and is saved without a warning. The sound second year is then refused with over 16,000 fields absent, until the run is declared irregular.

**Cause.** By reading: `_periods` in `client/cf/times.py` keys that month by 23:30 of the day before, so `Schedule.inferred_rule` in `query/schedules/schedule.py` expects a field every half hour.

**Fix.** None has been tried.

**Tests.** `test_an_early_first_bound_leaves_later_years_whole` in `tests/cf/test_times_of_real_files.py` is expected to fail.
