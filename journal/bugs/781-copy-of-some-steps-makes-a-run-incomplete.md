# A copy of some steps makes a run of forecasts that became denser incomplete

**Status.** Open. The fix for [228](228-correction-outlives-its-neighbours.md) left it, and the last release does the same.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A run's forecasts had a step every 6 hours, and later every 3. Steps 30 to 36 of all were copied. Then `date=all, step=all` was refused at every site, since the early forecasts lacked the steps between. A copy of some steps of forecasts that became longer does the same.
The promise: a copy keeps the run's schedule.

**Cause.** The copy has too few steps to show that the wider spacing was a rule, so it infers the narrower one for all dates. A request merges both sites' schedules. `spaced_like` only ever narrows.

**Fix.** None yet. A variable that has only copies could take the original's stretches in place of its own.

**Tests.** `test_a_run_whose_forecasts_became_denser_stays_whole_when_some_steps_are_copied` in `tests/cluster/simulations/test_amending.py`.
