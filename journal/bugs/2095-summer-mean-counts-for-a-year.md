# 2095. Summer mean counts for a year

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** With `month=6/7/8`, `yearly-mean/overall-total` makes 730 mm of 184. Degree days of such a mean are too large likewise.

**Cause.** `by_period` in reductions/planning/periods.py gives a result its whole period's bounds, and `_lengths` takes those for the time that it stands for.

**Fix.** A result stands for the selected part of its period, in totals, degree days and weights. The referee of `test_drawn.py` had the same mistake, and now counts the selected days. See [the rule](../whole-periods.md).

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_the_mean_of_a_summer_counts_for_that_summer` in `tests/reductions/test_selected_times.py`.
