# A move that adds some nodes and renames or replaces another stops the site

**Status.** Open. No data is lost. The fix for [a move with new nodes](719-move-with-new-nodes-and-gateway-stops-site.md) left it.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** One deploy moved a SQLite catalog, added a gateway and three nodes, and renamed a node. Both gateways then answered 503, and the new one named `cubelake rescue`. Without the renaming the site went on serving. It also stopped if a node was replaced or emptied in such a deploy.

**Cause.** `_only_newcomers_are_blank` goes by names, so a renamed node passes for one that has left with the only copy of the last entries. For a replaced or emptied node that doubt is real. The old gateway has the whole catalog, but cannot give the nodes a checkpoint once the new one has claimed them.

**Fix.** None yet. Deploying the old `catalog` and `gateways` again brings the site back, and the manual now says to make such changes in two deploys. A rebuild could know a renamed node by its disk's serial. A new gateway that made no claim until it could rebuild would cover the other cases, as long as the old one runs.

**Tests.** `test_that_deploy_may_also_rename_a_node` in `tests/operations/test_growing_a_small_site.py` is expected to fail.
