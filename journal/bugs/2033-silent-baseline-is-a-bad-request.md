# 2033. Silent baseline is a bad request

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The site with the baseline is down. An anomaly or TX90p gets `BadRequest`, which blames the dates and lists no missing key, also with `partial=True`.

**Cause.** `baseline_means` and `_has_base_period` in reductions/planning/periods.py raise it without asking whether fields are lacking.

**Fix.** A statistic that cannot be planned while some of its fields are unreachable gets `Incomplete`, with those fields and the plan's own complaint.

**Cost.** A statistic that is also mistaken gets `BadRequest` only once the site is back.

**Tests.** `test_a_baseline_at_a_silent_site_is_listed_as_missing` in `tests/cluster/failures/test_what_a_silent_site_may_have.py`.
