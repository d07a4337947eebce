# A named restart hides the orography that it sent itself

**Status.** Fixed. The fix of
[203](203-supersede-hides-its-own-job.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** One command sent the unchanged orography with `--attempt 2 --supersede`, and got
`replayed`. The next sent the first days with the same options, and hid it. A job that sent both in
one upload got `Conflict` for its next, which named no attempt.

**Cause.** The constant field stays in its old attempt, and was spared only for the connection that
sent it, and only in format 4. Its old attempt also overwrote the one that the job was to remember.

**Fix.** All uploads that name one attempt count as one job. A job remembers the attempt that it
named. Each site spares what it was sent, whichever site takes the restart.

**Cost.** Such an upload gets 503 until its site has format 4. If the job sends other bytes for that
field behind a cut, both versions stand, as for any key that one attempt saves on both sides.

**Tests.** `test_a_named_restart_keeps_the_constant_that_another_command_sent` and the three tests
after it in `tests/cluster/simulations/test_jobs.py`, and `test_changes_behind_a_cut.py` beside it.
