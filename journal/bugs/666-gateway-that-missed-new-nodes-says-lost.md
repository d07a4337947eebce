# A gateway that missed new nodes calls sound fields lost

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** `lost` means that no sound copy is left. A site grew from three nodes to eight while one gateway's machine was off, and its stripes took the new nodes. The machine came back, and the deploy was not repeated. While the other gateway ran, reads were right. Once that one was down, the stale gateway passed its health check, refused every read with `lost`, and showed `LOST` in status. A client does not try again after such an answer. The next deploy made all fields readable.

**Cause.** `revisions_after` raises no revision for a further node. `Locator.knows_all` takes a disk that no node in the config has for gone, unless a sibling with another config answers at that moment.

**Fix.** None yet. The catalog says which node serves each disk. Have gateways note their number of nodes or their fingerprint with their edition, and answer 503 for a disk that a later config has.

**Tests.** `test_a_gateway_that_missed_new_nodes_calls_nothing_lost` in `tests/operations/test_missed_deploys.py`, which is expected to fail.
