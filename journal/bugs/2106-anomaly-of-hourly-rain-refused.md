# 2106. Anomaly of hourly rain refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The anomaly of rain like ERA5's is refused as incomplete. That of joined runs with different time stamps is refused too.

**Cause.** `make_plan` in reductions/planning/flows.py joins fields of different `timespan` or `timeoffset` only if there is a `first_period`, and an anomaly is none.

**Fix.** For an anomaly, each run's first period joins the series of the later ones, by the rule that plain answers use (`query/continuations.py`).

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_hourly_rain_has_anomalies` in `tests/reductions/test_what_a_baseline_needs.py`.
