# A deploy that moves the catalog, and adds nodes and a gateway, stops a sound site

**Status.** Open. No data is lost. The fix of [a move with new nodes](709-move-with-new-nodes-stops-site.md) left it.

**Found by.** A model testing the fixes for disks and deploys.

**How it showed.** The manual says to move a SQLite catalog in order to have gateways on several machines, and that the site pauses for about 15 s. A site of one gateway and three nodes got a second gateway, three more nodes and three `catalog` hosts in one deploy. The old gateway ran throughout. With no fault, both gateways then answered 503, and the new one named `cubelake rescue`. The old one said to deploy again, which did not help, nor did restarting it. Deploying `catalog: []` with the one gateway did.
The site served if the nodes came first in a deploy of their own, or if only the gateway or only the nodes came with the move. On the last release the new gateway did not come up either, but the old one served on from SQLite.

**Cause.** `deploy` starts the new gateway before it has the old one reload. `Tenure.secure` claims the nodes for the new store at once, although `doubt_rebuild` then refuses the rebuild, since the new nodes have no records. The old gateway has lost the nodes by then, so it cannot take the checkpoint that would cure that. The claim came with the fix for [two catalogs](102-two-catalogs.md).

**Fix.** None yet. `federation init` could refuse a config that both moves a site's catalog and adds nodes to it, which would also end what is left of the earlier bug. Or a gateway could claim the nodes only once their heartbeats show that it could rebuild from them.

**Tests.** `tests/operations/test_growing_a_small_site.py`, which is expected to fail.
