# 3104. A restarted job gets Conflict as a cut heals

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** A job called `restart` behind a cut and sent a whole step to a second site. As the cut healed it got `Conflict`, with the advice to restart.

**Cause.** The second site compared the step with a third, which still served the old attempt, and heard of the restart only then. By its record the key now belonged to the new attempt, so the old bytes looked like that attempt's own.

**Fix.** A `Conflict` stands only if every site that was compared had heard all that this one has. Otherwise the writer gets `Unavailable`, which clients repeat. Copies already used that test before they were saved.

**Cost.** None.

**Tests.** `a_restarted_job_gets_no_conflict_from_a_site_that_has_yet_to_hear` in `tests/simulation/restart_scenes.py`.
