# A stranger's declaration hides a run's gap

**Status.** Fixed.

**Found by.** A model reproducing a known limit.

**How it showed.** A writer at Lynx added one field to Orca's open run, and declared it `irregular`. The owner then got 9 of 10 declared days as whole.

**Cause.** `declare` asked only for the right to write at one holder, and an upload's `schedule` asked for nothing.

**Fix.** Both go through `require_owner`, an upload before it is committed. Repeating the recorded schedule needs no right. The first try compared it with the site's own copy of the record, which can be a second behind, so the other sites are asked.

**Cost.** A second writer's upload with a new `schedule` is refused if the run is at another site, and while a site is silent.

**Tests.** `test_a_stranger_may_repeat_a_runs_schedule_but_not_change_it` in `tests/cluster/simulations/test_reach_of_changes.py`.
