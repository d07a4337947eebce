# A copy makes a run of forecasts that became longer incomplete

**Status.** Fixed. The fix for [228](228-correction-outlives-its-neighbours.md) caused it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A run had forecasts of 24 hours, and later of 48. It was whole until it was copied. Then `date=all, step=all` was refused, since the early forecasts lacked their second day.
The promise: a copy keeps the run's schedule.

**Cause.** `Schedule._cut_to_own_steps` gave every stretch of the original's schedule the copy's longest steps, also where the original's were shorter. And a copy of the later forecasts alone took the original's start, so that its steps became due from there on.

**Fix.** Each stretch takes the shorter of the two, and those from before the copy's first step are left out.

**Cost.** None.

**Tests.** `test_a_run_whose_forecasts_became_longer_stays_whole_when_it_is_copied` in `tests/cluster/simulations/test_amending.py`.
