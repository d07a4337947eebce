# A deploy that moves the catalog, and adds nodes and a gateway, stops a sound site

**Status.** Fixed.

**Found by.** A model testing the fixes for disks and deploys.

**How it showed.** The manual says to move a SQLite catalog in order to have gateways on several machines, and that the site pauses for about 15 s. A site of one gateway and three nodes got a second gateway, three more nodes and three `catalog` hosts in one deploy. With no fault, both gateways then answered 503, and the new one named `cubelake rescue`.

**Cause.** A rebuild could not tell new nodes from emptied ones, which may have held the only copies of the last entries. It waited for a checkpoint. But the new gateway had claimed the nodes, so the old one could take none, and [the first fix](709-move-with-new-nodes-stops-site.md) did not help.

**Fix.** Every entry is now synced on at least one node whose disk the catalog has enrolled. So if all nodes answer, and all that the rebuilt catalog knows have their own disks and records, no entry can be missing, however many others are blank. A rebuild relies on this only from format 4 on.
If nodes have left the config, the catalog must also have recorded that, since one of them may have had the only copy. Our first version lacked this, and would have rebuilt from the survivors after two lost machines were replaced.
Refusing such a config in `federation init` would have been simpler, but the manual allows it. Claiming the nodes later would not have helped a site whose gateway was down.

A node that returns empty under a name that the site once had is not new. If such a node comes with the move, together with other blank ones, the site still needs the old gateway's checkpoint, which a new gateway prevents. A test of that is expected to fail.

**Cost.** A site takes no changes while only nodes that it has never enrolled answer. That matters only if every live node is renamed while another is dead, and the refusal says what to do. Each commit makes a set of the enrolled nodes' names.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
