# 2105. Seasonal anomaly from years refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `calendar_season` from a range of years is incomplete in every winter, though all fields are there.

**Cause.** By reading: 

**Fix.** None has been tried.

**Tests.** `test_seasons_have_anomalies_from_a_range_of_years` in `tests/reductions/test_what_a_baseline_needs.py` is expected to fail.
