# 654. By `valid` with `step`, days that no forecast gives are left out unmarked

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** Five daily forecasts of 240 hours were stored, the last of 5 January. `valid=2020-01-02/to/2020-01-12, step=6/to/24` gave four days of eleven, and was called whole (B5). Its `overall-total` was 96 mm of 264. A listed day was dropped in the same way, and so were the first five days under `step=120`. A request by `date` is refused, unless its statistic has a `utc_offset`, since it then becomes one by `valid`. No fault is needed, and the release does the same.

**Cause.** `without_stand_ins` in `query/completeness/valid_times.py` excuses a run before the first or after the last if the stored runs reach its valid time. It takes that reach from the schedule's steps, and not from those that the request selects.

**Fix.** The reach is that of the stored runs at the times and steps asked. Excusing a run only if its valid time was delivered was rejected: a later forecast's finer first steps would then be due.

**Cost.** None.

**Tests.** `tests/reductions/test_short_totals.py`.
