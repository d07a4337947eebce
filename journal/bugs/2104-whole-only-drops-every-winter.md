# 2104. Whole only drops every winter

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** Whole seasons are taken as anomalies from the request's own years. Every winter is left out, and the answer is not partial. The manual's "Later stages also leave out what is not whole" can be read to allow this.

**Cause.** By reading: `_in_every_year` in reductions/planning/periods.py misses the last, broken winter, so no winter's anomaly is whole. `_only_whole` in reductions/planning/flows.py then drops them all.

**Fix.** None has been tried.

**Tests.** `test_whole_winters_have_anomalies` in `tests/reductions/test_what_a_baseline_needs.py` is expected to fail.
