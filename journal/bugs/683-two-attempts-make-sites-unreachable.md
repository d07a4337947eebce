# Two attempts that go on at two sites make reads call a site unreachable

**Status.** Fixed.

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

**Fix.** A claim is contested only by claims for its own members, or as its attempt begins a member.
Likewise, another site's steps make it urgent only if they are of those members.

That left two attempts at one member. Now a site that still lags after one more read is told the
news, and listed as it was at the entry by which it had heard it. Its result stands if no field that
was asked for has gone by then, and it has gained none at a time that the answer lists as gone. A
read of the answer's snapshot makes the same comparison at the same entries, so it passes too.
Comparing only the claims that reach a request's times was not built: a claim's stamp moves as it
grows, so a snapshot that was given could later be refused.

**Cost.** Such a read, and each read of its snapshot, takes five more round trips. A site with a
gateway of an earlier release is only read again, as before.

**Tests.** The two tests of when answers wait for a claim in
`tests/simulations/test_between_sites.py`, and
`test_a_saved_step_is_whole_while_two_attempts_go_on_at_two_sites` in
`tests/cluster/simulations/test_changes_to_saved_steps.py`.
