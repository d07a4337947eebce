# 2622. An older client misdated totals of two stages

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** The last release's client asked for `daily-total/2d-total` of running rain from a later step, and gave whole periods with another period's rain. It also marked whole anomalies of seasons as not whole.

**Cause.** The fix of [2098](2098-days-counted-from-forecast-start.md) moved the periods' first day, but told older clients only if the first stage had such periods.

**Fix.** The basis has the tag of format 6 whenever any stage's periods begin elsewhere than in format 5. So it has for a baseline that cuts a season, for days or hours pooled from some months, and for the two new causes of a period that is not whole.
The last release then planned the tests' 543 untagged requests. It refused one, and none had other times or values.

**Cost.** Such requests need upgraded gateways and clients. In three of those requests, an older client still marks results as whole or not by its own rule.

**Tests.** `test_an_older_client_is_told_if_it_would_count_from_another_day` in `tests/reductions/test_selected_times.py`.
