# A gateway that missed new nodes calls sound fields lost

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `lost` means that no sound copy is left. A site grew from three nodes to eight while one gateway's machine was off, and its stripes took the new nodes. The machine came back, and the deploy was not repeated. While the other gateway ran, reads were right. Once that one was down, the stale gateway passed its health check, refused every read with `lost`, and showed `LOST` in status. A client does not try again after such an answer. The next deploy made all fields readable.

**Cause.** `revisions_after` raises no revision for a further node. `Locator.knows_all` takes a disk that no node in the config has for gone, unless a sibling with another config answers at that moment.

**Fix.** The edition that each gateway records in the catalog has its site's number of nodes. No node leaves without a new revision, so a sibling's higher number at the same revision shows further nodes. The gateway then takes no disk for gone, and rereads its file.

**Cost.** One more field in an edition, of format 4. The gateway goes on serving what its own nodes have.

**Tests.** `test_a_gateway_that_missed_new_nodes_calls_nothing_lost` in `tests/operations/test_missed_deploys.py`.
