# By `valid`, a member that lacks a forecast goes unmarked

**Status.** Fixed.

**Found by.** A model reviewing the judge.

**How it showed.** Member 1 had three overlapping daily forecasts, and member 2 lacked the first or
the last. `number=all, valid=2000-01-03` gave five fields of six, and was called whole (B5). Levels
did the same.

**Cause.** Where forecasts overlap, one that is not yet made or was never kept leaves no gap. That
was decided for each member by itself.

**Fix.** A step that another member or level delivers is due.

**Cost.** A request by `valid` for several members is refused while they are at different steps of
the newest forecast, as one for `date=all` is.

**Tests.** `tests/query/test_one_judge.py`.
