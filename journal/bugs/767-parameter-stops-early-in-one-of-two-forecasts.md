# A parameter that stops early in one of two forecasts is called whole

**Status.** Partly fixed. It stays open for a forecast that is not the newest.

**Found by.** A model testing the clients and connectors.

**How it showed.** Forecasts from 00 and 12 UTC have `msl` and `2t` up to step 24, but one lacks the last step of `2t`. Requests for `all`, by `valid`, and for `step=0/to/24` gave 19 fields of 20, as whole (B5). So did the view, downloads, EDR and Polytope in like cases. With one forecast, or with a second at that time of day, the request is refused. The manual lets forecasts from different times of day differ in length, but not the parameters of one. The release does the same.

**Cause.** By reading: each parameter's steps are inferred for each time of day, so the short forecast sets its own schedule. `_further_leads` in `query/completeness/timetable.py` compares a parameter with the rest of its run only if it has a single forecast.

**Fix.** In the newest forecast, a parameter is due at every step that it has in other forecasts and that its run has reached. For an earlier one, a site would have to tell how far each of its forecasts went, which was not tried.

**Cost.** None.

**Tests.** `tests/client/test_short_forecasts.py`. The case of an earlier forecast is expected to fail.
