# A move with new nodes stops a site that a node had left before its upgrade

**Status.** Fixed. No data was lost. The fix for [a move with new nodes](719-move-with-new-nodes-and-gateway-stops-site.md) had left it.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** The manual allows one deploy to move the catalog and add nodes and gateways. On the last release, a site of one gateway drained and removed a node. After the upgrade, such a deploy left both gateways answering 503. A site that had removed no node went on serving.

**Cause.** A rebuild passes over new nodes only if the catalog has recorded a config without the nodes that have left. A lone gateway recorded its config only once that had a revision, and the last release gave none.

**Fix.** A gateway also records its config if that lacks a node which the catalog knows, and keeps the record up to date from then on.

**Cost.** Such a site has one more entry for each change of its config.

**Tests.** `test_a_node_may_have_left_earlier_with_no_new_revision` in `tests/operations/test_growing_a_small_site.py`.
