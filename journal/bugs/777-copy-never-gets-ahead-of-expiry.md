# A copy of a run that has begun to expire saves nothing

**Status.** Partly fixed. The fix of [707](707-copy-fails-when-a-step-expires.md) left it, and the last release has it too.

**Found by.** A model testing the fixes to storage.

**How it showed.** A run's 60 steps expired a second apart, and its link could carry them all in 8 s. A copy that began 2 s before the first expiry tried for a minute, saved no step, and ended with `NotFound`. The manual lets only hidden and expired steps stay behind.

**Cause.** A commit has up to 128 MB, begins with the oldest step, and is given up if any of its steps has gone. Every try so lost its first step. And a step that went before it was read gave 503, and not a new plan: the link turned `NotFound` into `Unavailable`, which the test of 707 had mocked away.

**Fix.** A round that is planned again begins with a commit of one step, and doubles from there. The same copy now saves 54 steps. A step that goes before it is read has the round planned again too.

What is left: if steps expire faster than a single one can be committed, the copy still saves none of them. Extending the run first avoids that. A commit could leave out the steps that have expired, but the source does not yet say whether a step expired or was corrected.

**Cost.** A few more commits after a round was overtaken. Their sealed layers may be read more than once.

**Tests.** `tests/gateway/test_overtaken_copy.py` and `tests/simulations/test_copies.py`. What is left is expected to fail in `tests/cluster/simulations/test_copy_of_an_expiring_run.py`.
