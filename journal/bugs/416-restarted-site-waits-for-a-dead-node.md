# 416. A restarted site waits for a dead node

**Status:** kept, as the cost of another fix.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** If a whole site restarts while one node is dead or refused, it serves nothing until an operator starts that node on an empty folder, or takes it out of the config. Version 0.2 went on.

**Cause.** The silent node may be the only one that still has the latest entries, if the other machines were restored from snapshots. Going on without it lost acknowledged steps: see
[believing a catalog](../believing-a-catalog.md). Nothing on the restored machines shows that they were restored.

**Fix.** None. The wait is already skipped for a node that was [retired](../retiring-nodes.md) before the restart, and for an etcd that kept running. No narrower rule was tried.

**Cost.** Availability, until an operator acts. The refusal names the node and what to do.

**Tests.** `tests/compatibility/test_stored_clusters.py` requires the wait, and its message.
