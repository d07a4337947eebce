# By `valid`, a listed parameter that lacks a forecast goes unmarked

**Status.** Fixed. The fix of 742 had left it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** One parameter had three overlapping forecasts, and another lacked the last. A request for both at one valid day gave five fields of six, and was called whole. `param=all` was refused (Q6, B5).

**Cause.** Only members and levels made each other's forecasts due.

**Fix.** So do the parameters in the answer, for the steps that each one's schedule has. Judging by the whole run's span was rejected, since a parameter that was not asked for would then refuse the request.

**Cost.** A request by `valid` for several parameters is refused while they are at different steps of the newest forecast, as one for `param=all` is.

**Tests.** `tests/query/test_one_judge.py`.
