# A copy of some steps makes a run of forecasts that became denser incomplete

**Status.** Fixed, by a stricter rule.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A run's forecasts had a step every 6 hours, and later every 3. Steps 30 to 36 of all were copied. Then `date=all, step=all` was refused at every site, since the early forecasts lacked the steps between. A copy of some steps of forecasts that became longer does the same.
The promise: a copy keeps the run's schedule.

**Cause.** The copy has too few steps to show that the wider spacing was a rule, so it infers the narrower one for all dates. A request merges both sites' schedules. `spaced_like` only ever narrows.

**Fix.** An undeclared variable has one spacing at all sites, so a copy changes nothing. Such a run must declare its change, copied or not. See [What is due in any order](../due-in-any-order.md).

**Tests.** `test_a_run_whose_forecasts_became_denser_stays_whole_when_some_steps_are_copied` in `tests/cluster/simulations/test_amending.py`.
