# A join of all models is whole though one lacks a run

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** With `model=all`, a model without the scenario gave only its history.

**Cause.** Only keys with listed values were checked for each run.

**Fix.** Every key of the request is.

**Cost.** None.

**Tests.** `tests/reductions/test_two_runs.py`.
