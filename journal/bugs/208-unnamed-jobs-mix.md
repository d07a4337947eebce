# Jobs that name no attempt mix with their restart

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). The argument below overlooked that only a restarted range need refuse uploads with no number. See `test_a_replaced_job_that_connects_for_each_step_is_kept_out` in `tests/cluster/simulations/test_jobs.py`.
The rest of this page describes format 4.

**Found by.** Earlier fault tests, and a model testing simulations.

**How it showed.** A dead job's part and its restart's made one step. A replaced job wrote on into
the new run. The guard against mixing hid a sound step when the old job sent a part.

**Cause.** Nothing told the lake whose part it had, so it guessed from the order of arrival. An
unnamed upload always continued the current attempt.

**Fix.** A part must name its attempt, and the guard is deleted. A receipt tells the client its
attempt for each run and member, and the client gives that with later uploads. A job that has been
replaced then gets `Conflict`.

**Cost.** Writers of parts must add `attempt`. A long-lived connection must connect anew, or name
the attempt, to add to a restart that another made. It remembers 100 members.

**Why no fix is possible for the rest.** After a restart, a new connection sends the next step and
names no attempt. If the restart sent it, it must be saved. If the replaced job did, it must be
refused. The token, the keys and the request are the same in both cases, and the lake cannot judge
values. Refusing both would make every later file of a restarted run need an `attempt`, though a job
with one writer is to need no new argument. Such a job must name its attempt to be kept out.

**Tests.** `test_a_part_that_names_no_attempt_is_refused` in
`tests/cluster/simulations/test_parts.py`, and
`test_a_replaced_job_that_names_no_attempt_is_kept_out` in `tests/cluster/simulations/test_jobs.py`.
The next test there shows the open case.
