# A deploy that moves the catalog and adds nodes stops a sound site

**Status.** Fixed.

**Found by.** A model testing the fixes for disks and deploys.

**How it showed.** The manual says that a SQLite site moves to etcd by a deploy, and pauses for about 15 s. A site of three nodes got three more, and three `catalog` hosts, in one deploy. With no fault, it then answered 503 and named `cubelake rescue`, in four runs of five. `reload` succeeded. Restarting the gateway did not help, but deploying `catalog: []` again did. The last release kept serving after that deploy.

**Cause.** The new nodes have no record of the log, so `doubt_rebuild` counts them as nodes that may have lost entries. Only a checkpoint cures that. By the code, a gateway with a `next_store` is outdated, so it does not lead and takes none, and `may_forget` waits for ever.
Before the fix for [a deploy before a rescue](685-deploy-before-a-rescue-wipes-the-gateways-memory.md) the site stopped too, and going back did not help. So the restart that came with the fix for [two catalogs](102-two-catalogs.md) seems to have caused it.

**Fix.** While its old store works and a node is blank, a gateway that waits to move takes the checkpoint itself. It still starts again only once the nodes or the next store have the whole catalog.
That did not help if no gateway ran during the deploy. Now a rebuild [needs no records from new nodes](719-move-with-new-nodes-and-gateway-stops-site.md), and the checkpoint serves only for emptied ones and in older formats.

**Cost.** A move with new nodes takes one more checkpoint.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
