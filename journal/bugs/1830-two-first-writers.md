# A writer who began a run behind a cut hides the other first writer's steps

**Status.** Fixed.

**Found by.** A model reproducing a known limit.

**How it showed.** Ana began an open run at Orca during a cut, and Bo saved one step with its keys at Lynx. After the heal Bo's `restart` hid all of Ana's steps for good, though his token was for Lynx alone.

**Cause.** The record's first writers are merged as a set, and `is_owner` accepted any of them. It also went by the site's own copy of the record, which may lack the other writer.

**Fix.** A caller owns a run only if it is all of its first writers, as any site that answers knows them. That left a restart during the cut itself. So a run that begins while a site is silent says so in its record, and each site signs that when it hears of it. A restart is refused while a site that has not signed is silent. Letting the earlier writer win was rejected, since only clocks could say who that is.

**Cost.** One round trip to the other sites for each change of an open run. Only an admin of every site can change a run with two first writers, or restart one during the outage in which it began.

**Tests.** `test_neither_of_two_writers_who_began_a_run_apart_hides_the_others_steps` and the next test in `tests/cluster/simulations/test_reach_of_changes.py`.
