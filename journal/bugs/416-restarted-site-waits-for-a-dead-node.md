# 416. A restarted site waits for a dead node

**Status:** fixed, but for a dead holder of the log.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** If a whole site restarts while one node is dead or refused, it serves nothing until an operator starts that node on an empty folder, or takes it out of the config. Version 0.2 went on.

**Cause.** The silent node may be the only one that still has the latest entries, if the other machines were restored from snapshots. Going on without it lost acknowledged steps: see
[believing a catalog](../believing-a-catalog.md). Nothing on the restored machines shows that they were restored.

**Fix.** The log is now kept [on five disks](../log-holders.md), and the site waits for no other. It still waits for a dead one of those, since going on with the other four loses steps.

**Cost.** For a dead holder, availability until an operator acts. The refusal names the node and what to do.

**Tests.** `tests/compatibility/test_stored_clusters.py` requires the wait, and its message. `test_after_a_power_cut_a_site_needs_only_the_holders_of_its_log` in `tests/cluster/failures/test_restores.py` requires that it serves without another node.
