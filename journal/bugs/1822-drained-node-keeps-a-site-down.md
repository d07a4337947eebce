# 1822. A drained node keeps a site down

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A node was drained, settled and switched off, but stayed in the config. After a restart of all the others, the site served nothing.

**Cause.** Since [1805](1805-restored-holders-forget-steps.md), `doubt` in `catalog/log/belief.py` waits for every disk, drained ones too.

**Fix.** One was built and taken back: a start passed over drained disks, which took spare copies of the log only if no other disk did. It weakened a promise. A restored catalog may list a drain that has since been undone, and the disk may be the only one that logged the changes after that. Nothing that answers tells this from a drain that still stands, so the site waits. The error names the disk, and taking it out of the config, which is the step after a drain, ends the wait.

**Cost.** None yet.

**Tests.** `test_a_site_restarts_without_a_node_that_was_drained` in `tests/cluster/failures/test_disks_that_are_away.py` is expected to fail.
