# A copy of a run that has begun to expire saves nothing

**Status.** Fixed. The fix of [707](707-copy-fails-when-a-step-expires.md) left it, and the last release has it too.

**Found by.** A model testing the fixes to storage.

**How it showed.** A run's 60 steps expired a second apart, and its link could carry them all in 8 s. A copy that began 2 s before the first expiry tried for a minute, saved no step, and ended with `NotFound`. The manual lets only hidden and expired steps stay behind.

**Cause.** A commit has up to 128 MB, begins with the oldest step, and is given up if any of its steps has gone. Every try so lost its first step. And a step that went before it was read gave 503, and not a new plan: the link turned `NotFound` into `Unavailable`, which the test of 707 had mocked away.

**Fix.** The first fix began a round that was planned again with a commit of one step, and doubled from there. That copy then saved 54 steps, but none if they expired faster than one could be committed.

Now only a hiding stops a commit. A step that expires before it is read is left out. One that expires afterwards is saved, unless the run's record has an order for its version, or a claim on its step that came since it was listed.
The doubling is gone.

**Cost.** An offer carries the run's claims.

**Tests.** `tests/gateway/test_overtaken_copy.py`, `tests/simulations/test_copies.py` and `tests/cluster/simulations/test_copy_of_an_expiring_run.py`.
