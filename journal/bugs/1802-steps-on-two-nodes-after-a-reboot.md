# 1802. Steps stay on two nodes after the third is back

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** After one of three machines had restarted, new steps were synced on only two nodes.

**Cause.** The volume that was opened meanwhile had three disks, and so stayed open.

**Fix.** It closes once a new volume would lie [further apart](../spreading.md). A draining node now also stands in for one that is down.

**Cost.** One more volume for each lane and reboot.

**Tests.** `steps_are_on_three_nodes_again_once_the_third_is_back` and the scene after it, in `tests/simulation/spreading_scenes.py`.
