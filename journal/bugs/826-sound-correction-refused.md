# A sound correction is refused as a replaced job

**Status.** Fixed. The fix of [789](789-lower-attempt-changes-a-joined-step.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by** the simulator, in 13 of the 16 seeds from 2300001 that ended on bdcdf9c6.

**How it showed.** A modeller's connection had written a run in attempt 0. One step was redone in attempt 2, and later steps joined that. The first connection's `replace` of one of those got `Conflict`. The last release takes it.

**Cause.** A lower attempt was kept out of every step of a higher one, whether a restart had taken it or it had only joined.

**Fix.** With `replace`, only the steps that a restart took are closed to it, as before.

**Cost.** A replaced job that passes `replace` makes the same calls, and is not kept out of such steps.

**Tests.** `test_an_older_connection_may_correct_a_step_that_no_restart_took` in `tests/cluster/simulations/test_jobs.py`. The test after it is expected to fail.
