# A join makes a wind speed of two runs' components

**Status.** Fixed.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The first run has only `10u`, and the second both components. `wind-speed` over their join gave a speed that neither run has, in an answer that was not partial.

**Cause.** A join chooses the run for each parameter by itself, and the planner paired the rows by their time alone.

**Fix.** A speed from two runs is listed as incomplete, with the reason. This page used to say that a statistic over time before `wind-speed` still paired two runs. That was never tried, and is wrong: the parser refuses `wind-speed` anywhere but first.

**Cost.** None.

**Tests.** `tests/reductions/test_two_runs.py`, in both orders.
