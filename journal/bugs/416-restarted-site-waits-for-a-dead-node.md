# 416. A restarted site waits for a dead node

**Status:** a limit, since the site [cannot know](../log-holders.md#what-no-rule-can-do) whether it is safe to go on.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** If a whole site restarts while one node is dead or refused, it serves nothing until an operator starts that node on an empty folder, or takes it out of the config. Version 0.2 went on.

**Cause.** The silent node may be the only one that still has the latest entries, if the other machines were restored from snapshots. Going on without it lost acknowledged steps: see
[believing a catalog](../believing-a-catalog.md). Nothing on the restored machines shows that they were restored.

**Fix.** Version 0.4 waited only for the log's five holders, and that [lost steps too](1805-restored-holders-forget-steps.md). The site goes on only with a witness, or with the operator's word in `never_restored`.

**Cost.** Availability until an operator acts. The refusal names the node and what to do.

**Tests.** `tests/compatibility/test_stored_clusters.py` requires the wait, and its message. `test_a_site_that_is_never_restored_starts_with_its_holders_alone` in `tests/cluster/failures/test_restores.py` requires that the setting ends it.
