# A move that adds some nodes and renames or replaces another stops the site

**Status.** Fixed.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** One deploy moved a SQLite catalog, added a gateway and three nodes, and renamed a node. Both gateways then answered 503, and the new one named `cubelake rescue`. Without the renaming the site went on serving. It also stopped if a node was replaced or emptied in such a deploy.

**Cause.** `_only_newcomers_are_blank` goes by names, so a renamed node passes for one that has left with the only copy of the last entries. For a replaced or emptied node that doubt is real. The old gateway has the whole catalog, but cannot give the nodes a checkpoint once the new one has claimed them.

**Fix.** None at first. Deploying the old `catalog` and `gateways` again brings the site back, and the manual now says to make such changes in two deploys. A rebuild could know a renamed node by its disk's serial. A new gateway that made no claim until it could rebuild would cover the other cases, as long as the old one runs.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
