# A join of 6-hour and 3-hour totals is refused

**Status.** Open. The fix of [745](745-join-subtracts-another-runs-total.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The first run has totals of six hours, and the second of three. `daily-total` over their join was refused, since it would change run within a running total. The release gives the first run's sums, which are right. A plain extraction gives both runs' fields, each under its own `timespan`, as the manual says (Q7).

**Cause.** The join keeps the second run's steps that the first lacks. `successive` in `reductions/planning/totals.py` then takes its hours 0 to 3, and the first run's 0 to 6, for one running total.

**Fix.** None yet. Leave out a later run's totals where a preferred run's cover them.

**Tests.** `tests/reductions/test_two_runs.py`, as an expected failure.
