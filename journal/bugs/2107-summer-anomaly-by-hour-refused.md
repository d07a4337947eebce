# 2107. Summer anomaly by hour refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `hour_of_day` with `month=6/7/8` is refused as incomplete. So is one by `day_of_year` over leap years and others.

**Cause.** By reading: `_in_every_year` in reductions/planning/periods.py does not know the selected months.

**Fix.** None has been tried.

**Tests.** `test_a_summer_has_anomalies_by_hour` in `tests/reductions/test_what_a_baseline_needs.py` is expected to fail.
