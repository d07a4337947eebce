# Two attempts that go on at two sites make reads call a site unreachable

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** Four members of a run were written without a pause at two sites 20 ms apart, as
attempt 1 at one and attempt 2 at the other. With no fault, 20 of 40 reads of the run's first step
were refused, with one site as `unreachable`. None was if all named one attempt, or if each job
paused for a second between steps. The promise: a missing entry's reason is true, and a saved field
can be read (Q9, B1, B7).

**Cause.** While another attempt claims steps elsewhere, `RunUpload.is_contested` makes every claim
urgent, whatever its member and time. An answer then needs both sites to have heeded the same urgent
facts. `gateway/coordinator/answer.py` gives them `CATCH_UPS` rounds, in which the jobs make new
ones, and then leaves a site out.

**Fix.** None yet. Count as contested only claims for the same members, and compare only the facts
that reach the request's times.

**Tests.** `test_a_saved_step_is_whole_while_two_attempts_go_on_at_two_sites` in
`tests/cluster/simulations/test_changes_to_saved_steps.py` is expected to fail.
