# A restart that is sent newest first erases the schedule

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model recording clients' calls.

**How it showed.** The restart's last upload superseded the run from its first step. A step that the
restart never wrote was then missed by no request.

**Cause.** `note_restart` dropped the inferred schedule as if no step were left, though the same
attempt's later steps stayed.

**Fix.** From format 4 on the schedule is inferred anew from the steps that stay.

**Cost.** One pass over the variables' streams when a run is superseded from its first step. A
schedule that an earlier version erased is not restored.

**Tests.** `test_a_restart_that_comes_newest_first_still_has_its_gaps_listed` in
`tests/cluster/simulations/test_jobs.py`.
