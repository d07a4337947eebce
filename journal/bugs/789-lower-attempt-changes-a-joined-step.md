# A job of a lower attempt changes a step that has joined a higher one

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). A lower number is refused even with `replace`. With no number, `replace` is a correction by definition. See `test_a_replaced_job_is_kept_out_though_it_passes_replace` in `tests/cluster/simulations/test_jobs.py`.
The rest of this page describes format 4.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md), and then shown on real processes.

**How it showed.** A restart named `attempt=2` for its first step, and none for the next, whose
receipt said 2 as well. The old job, in attempt 0, then added a variable to that step, which so mixed
the two jobs. Had it named `attempt=0`, it would have been refused. The promise: a lower attempt gets
`Conflict` for a step of a higher one, even if it names none, or passes `replace` (M3, M4).

**Cause.** `refuse_if_replaced` heeded only the claims that hide fields, and a step that joins an
attempt has one that hides none.

**Fix.** It heeds every claim, as the check of a named attempt does. For `replace` that [refused sound corrections](826-sound-correction-refused.md), and was undone, so a replaced job that passes it can still change such a step.

**Cost.** Two writers may share a run by variable. If one connects anew after some step was redone,
it joins the higher attempt, and the other gets `Conflict` for the steps that it reaches second. The
lake cannot tell that writer from a restart. The refusal says to name the `attempt`, or connect anew.

**Tests.** `test_a_job_changes_no_step_that_has_joined_a_higher_attempt` in
`tests/cluster/simulations/test_jobs.py`.
