# 2070. Early first bound breaks run

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** CLM's first monthly mean begins half an hour early, and is saved without a warning. The sound second year is then refused with over 16,000 fields absent, until the run is declared irregular.

**Cause.** `_periods` in `client/cf/times.py` keys that month by 23:30 of the day before, so `Schedule.inferred_rule` in `query/schedules/schedule.py` expects a field every half hour.

**Fix.** A period that begins less than an hour before its day, month or year is refused. The error advises `timespan`, which files it like the others.

**Cost.** Such a file needs that option.

**Tests.** `tests/cf/test_times.py`.
