# 2033. Silent baseline is a bad request

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** The site with the baseline is down. An anomaly or TX90p gets `BadRequest`, which blames the dates and lists no missing key, also with `partial=True`.

**Cause.** By reading: `baseline_means` and `_has_base_period` in reductions/planning/periods.py raise it without asking whether fields are lacking.

**Fix.** None has been tried.

**Tests.** `test_a_baseline_at_a_silent_site_is_listed_as_missing` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
