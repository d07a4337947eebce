# A join subtracts one run's running total from another's

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Two experiments start on one date. The first rains 1 mm an hour and ends after a day, and the second rains 2 mm an hour for three days. With `join=expver`, `daily-total` gave 24, 72 and 48 mm, all marked whole. On the second day the second run has 48 mm, and the first has nothing (T11, Q7). Evaporation came out as +12 for -6. Likewise, `wind-speed` takes one component from each run if the first lacks the other. The release does the same.

**Cause.** `successive` in `reductions/planning/totals.py` takes two fields for one running total if they share their start. A join has by then made one series of both runs, and each field's own keys are not compared.

**Fix.** A difference between two runs' fields is not taken, and its period is not whole. The refusal says why. Taking it from the later run's own step before was not tried, since the join has left that step out by then. Nor can the lake tell whether one run continues the other.

**Cost.** A period in which a join changes run is refused even where the second run does continue the first's total, as ERA5-Land's experiment 5 does. Such a plan needs format 4.

**Tests.** `tests/reductions/test_changing_series.py`.
