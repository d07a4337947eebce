# A catalog that moves back to an old store does not wait for a silent node

**Status.** Fixed.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** A request that begins after an acknowledgement sees the step (S4). A site's one gateway had moved to another machine, and was then cut off together with one node. The operator moved it back, and it saved a fourth step there. The gateway behind the cut still gave three steps for `date=all`. A move to a third machine was refused, as it should be.

**Cause.** A move from SQLite waits for every node unless the new store has been rescued, and any store that was not empty passed for that. The first machine still had its old file.

**Fix.** The store must also have come as far as the nodes' log. A rescued one has, and one that was left behind has not.

**Cost.** Such a move now waits for all nodes, as others do.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
