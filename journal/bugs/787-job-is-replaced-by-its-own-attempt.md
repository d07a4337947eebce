# A job is refused as replaced by an attempt that it named itself

**Status.** Fixed. The fix of [700](700-supersede-lets-a-replaced-job-write.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by** a model testing the fixes of attempts, by playing the same calls on the last release.

**How it showed.** One `Lake` restarted a run with `supersede`, and then with `attempt=5`. Each later
call with `supersede` and no number got `Conflict`: attempt 5 had "replaced this job's attempt 1".
The last release opened attempt 6. The promise: a job is in the highest attempt that it has named or
opened.

**Cause.** Only the claims of an opened attempt name their job, so the job was held to that one.

**Fix.** A job has left the attempt that it opened if the upload's steps have passed only to attempts
that it remembers as its own. It is then judged like a job that has opened none.

**Cost.** None.

**Tests.** `test_a_job_is_not_replaced_by_an_attempt_that_it_named_itself` and the test after it in
`tests/cluster/simulations/test_restarts_without_a_number.py`. The reference model has the rule.
