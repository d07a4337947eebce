# A parameter that stops early in one of two forecasts is called whole

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Forecasts from 00 and 12 UTC have `msl` and `2t` up to step 24, but one lacks the last step of `2t`. Requests for `all`, by `valid`, and for `step=0/to/24` gave 19 fields of 20, as whole (B5). So did the view, downloads, EDR and Polytope in like cases. With one forecast, or with a second at that time of day, the request is refused. The manual lets forecasts from different times of day differ in length, but not the parameters of one. The release does the same.

**Cause.** By reading: each parameter's steps are inferred for each time of day, so the short forecast sets its own schedule. `_further_leads` in `query/completeness/timetable.py` compares a parameter with the rest of its run only if it has a single forecast.

**Fix.** Each site tells how far its runs' forecasts go at each time of day. A parameter is due that far, at the steps that it has in other forecasts. See [What is due in any order](../due-in-any-order.md).

**Cost.** None.

**Tests.** `tests/client/test_short_forecasts.py`.
