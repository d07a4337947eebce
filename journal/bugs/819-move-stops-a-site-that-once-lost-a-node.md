# A move with new nodes stops a site that a node had left before its upgrade

**Status.** Fixed.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** The manual allows one deploy to move the catalog and add nodes and gateways. On the last release, a site of one gateway drained and removed a node. After the upgrade, such a deploy left both gateways answering 503. A site that had removed no node went on serving.

**Cause.** A rebuild passes over new nodes only if the catalog has recorded a config without the nodes that have left. A lone gateway recorded its config only once that had a revision, and the last release gave none.

**Fix.** A gateway also records its config if that lacks a node which the catalog knows, and keeps the record up to date from then on.

**Cost.** Such a site has one more entry for each change of its config.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
