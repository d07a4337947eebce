# A join subtracts one run's running total from another's

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** Two experiments start on one date. The first rains 1 mm an hour and ends after a day, and the second rains 2 mm an hour for three days. With `join=expver`, `daily-total` gave 24, 72 and 48 mm, all marked whole. On the second day the second run has 48 mm, and the first has nothing (T11, Q7). Evaporation came out as +12 for -6. The release does the same.

**Cause.** `successive` in `reductions/planning/totals.py` takes two fields for one running total if they share their start. A join has by then made one series of both runs, and each field's own keys are not compared.

**Fix.** None yet. Refuse a difference between fields of two runs, or take it from the step before in the later run.

**Tests.** `tests/reductions/test_open_statistics.py`, as an expected failure.
