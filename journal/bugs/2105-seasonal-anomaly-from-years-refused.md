# 2105. Seasonal anomaly from years refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `calendar_season` from a range of years is incomplete in every winter, though all fields are there.

**Cause.** 

**Fix.** A baseline needs only the steps that begin in it, so its first and last winter are cut at its ends. See [the rule](../whole-periods.md).

**Cost.** None.

**Tests.** `test_a_baseline_of_years_cuts_its_winters_at_new_year` in `tests/reductions/test_what_a_baseline_needs.py`.
