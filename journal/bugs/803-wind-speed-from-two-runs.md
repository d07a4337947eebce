# A join makes a wind speed of two runs' components

**Status.** Fixed for stored components. The fix of [745](745-join-subtracts-another-runs-total.md) left it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The first run has only `10u`, and the second both components. `wind-speed` over their join gave a speed that neither run has, in an answer that was not partial.

**Cause.** A join chooses the run for each parameter by itself, and the planner paired the rows by their time alone.

**Fix.** A speed from two runs is listed as incomplete, with the reason.

**Cost.** A statistic over time that comes before `wind-speed` still pairs two runs' components unmarked.

**Tests.** `tests/reductions/test_two_runs.py`.
