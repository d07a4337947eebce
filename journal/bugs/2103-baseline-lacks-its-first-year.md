# 2103. Baseline lacks its first year

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Yearly anomalies from 2002 to 2005 are called whole, though the run begins in 2003. A first month or season that is shorter than the longest can be lacking too.

**Cause.** `_spans` in reductions/planning/periods.py forgives a late start of less than the longest row, and 365 days are less than 366.

**Fix.** A late start is forgiven only if the step before the first would begin before the baseline, by the calendar.

**Cost.** None.

**Tests.** `test_a_baseline_that_lacks_its_first_step_is_not_whole` in `tests/reductions/test_what_a_baseline_needs.py`.
