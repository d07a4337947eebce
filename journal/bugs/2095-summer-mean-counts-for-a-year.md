# 2095. Summer mean counts for a year

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** With `month=6/7/8`, `yearly-mean/overall-total` makes 730 mm of 184. Degree days of such a mean are too large likewise.

**Cause.** By reading: `by_period` in reductions/planning/periods.py gives a result its whole period's bounds, and `_lengths` takes those for the time that it stands for.

**Fix.** None has been tried.

**Tests.** `test_a_summer_s_mean_stands_for_the_summer` in `tests/reductions/test_selected_times.py` is expected to fail.
