# 1822. A drained node keeps a site down

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A node was drained, settled and switched off, but stayed in the config. After a restart of all the others, the site served nothing.

**Cause.** Since [1805](1805-restored-holders-forget-steps.md), `doubt` in `catalog/log/belief.py` waits for every disk, drained ones too.

**Fix.** A drain is the operator's word that the site can do without the disk, so a start does not wait for it. A drained disk takes spare copies of the log only if no other disk but the holders answers. It is still awaited if the holders show signs of a loss, or its disk answers in another node.

**Cost.** If the catalog and all five holders are restored, and the only other disk is drained and off, the site goes on from the snapshots, as a site of five disks does.

**Tests.** `test_a_site_restarts_without_a_node_that_was_drained` in `tests/cluster/failures/test_disks_that_are_away.py`.
