# A named restart hides the orography that it sent itself

**Status.** Fixed, but for a restart that goes to two sites. The fix of
[203](203-supersede-hides-its-own-job.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** One command sent the unchanged orography with `--attempt 2 --supersede`, and got
`replayed`. The next sent the first days with the same options, and hid it. A job that sent both in
one upload got `Conflict` for its next, which named no attempt.

**Cause.** The constant field stays in its old attempt, and was spared only for the connection that
sent it, and only in format 4. Its old attempt also overwrote the one that the job was to remember.

**Fix.** All uploads that name one attempt count as one job. A job remembers the attempt that it
named.

**Cost.** Such an upload gets 503 until its site has format 4. The field is spared only at the site
that was sent it, so a restart that goes on from the run's first step at another site still hides
it. Its receipt says so.

**Tests.** `test_a_named_restart_keeps_the_constant_that_another_command_sent` and the two tests
after it in `tests/cluster/simulations/test_jobs.py`. The last is expected to fail.
