# 1822. A drained node keeps a site down

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A node was drained, settled and switched off, but stayed in the config. After a restart of all the others, the site served nothing.

**Cause.** Since [1805](1805-restored-holders-forget-steps.md), `doubt` in `catalog/log/belief.py` waits for every disk, drained ones too.

**Fix.** A drained or dead disk is [written off](../after-a-power-cut.md#disks-that-were-dead-or-drained) in the log, and gets no spare copy until a later entry takes that back.
An earlier fix was taken back: a start passed over drained disks, which took spare copies of the log only if no other disk did. It weakened a promise. A restored catalog may list a drain that has since been undone, and the disk may be the only one that logged the changes after that. Nothing that answers tells this from a drain that still stands, so the site waited. Now the entry that undoes it always lies on other disks.

**Cost.** An entry whenever the list changes.

**Tests.** `test_a_site_restarts_without_a_node_that_was_drained` in `tests/cluster/failures/test_disks_that_are_away.py`, and `test_resuming.py` beside it.
