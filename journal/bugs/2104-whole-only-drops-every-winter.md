# 2104. Whole only drops every winter

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Whole seasons are taken as anomalies from the request's own years. Every winter is left out, and the answer is not partial. The manual's "Later stages also leave out what is not whole" can be read to allow this.

**Cause.** `_in_every_year` in reductions/planning/periods.py misses the last, broken winter, so no winter's anomaly is whole. `_only_whole` in reductions/planning/flows.py then drops them all.

**Fix.** `whole_only` leaves out nothing once a baseline is not whole. The answer is refused or marked, and the note names the last winter. See [the rule](../whole-periods.md).

**Cost.** The request needs the last winter's months, or a baseline that ends in November.

**Tests.** `test_whole_only_hides_no_short_baseline` in `tests/reductions/test_what_a_baseline_needs.py`.
