# 2102. Seasonal baseline lacks first winter

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A request begins on 1 March, and its baseline on 1 January. Its anomalies by `calendar_season` are called whole, though a winter day's is -40.9 K and not -44.1 K. The request that has all of that baseline is marked as partial.

**Cause.** `_in_every_year` in reductions/planning/periods.py looks only for periods that begin within the baseline, and the first winter begins in the December before it.

**Fix.** The baseline is cut into its periods, empty ones included, and each is judged like any other period. See [the rule](../whole-periods.md).

**Cost.** None.

**Tests.** `test_a_baseline_that_lacks_its_first_winter_is_not_whole` in `tests/reductions/test_what_a_baseline_needs.py`.
