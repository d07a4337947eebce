# 1803. A full node of three is passed over

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** With one of three nodes full, steps were acknowledged on three disks of two nodes.

**Cause.** Placement counted the disks with room, and not their nodes.

**Fix.** It counts both.

**Cost.** Such a site now refuses ingest with `StorageFull`, as the manual says.

**Tests.** `ingest_is_refused_while_one_node_of_three_is_full` in `tests/simulation/spreading_scenes.py`.
