# A join of 6-hour and 3-hour totals is refused

**Status.** Fixed. The fix of [745](745-join-subtracts-another-runs-total.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The first run has totals of six hours, and the second of three. `daily-total` over their join was refused, since it would change run within a running total. The release gives the first run's sums, which are right. A plain extraction gives both runs' fields, each under its own `timespan`, as the manual says (Q7).

**Cause.** The join keeps the second run's steps that the first lacks. `successive` in `reductions/planning/totals.py` then takes its hours 0 to 3, and the first run's 0 to 6, for one running total.

**Fix.** A later run's total is left out where a preferred run of the same start has one that covers it. That one must lie within a period, and must not reach back beyond its run's first steps, since the later run then has more to tell.

**Cost.** The plan needs format 4. Runs with different starts are still refused for their overlap.

**Tests.** `tests/reductions/test_two_runs.py`.
