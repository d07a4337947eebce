# A move of the catalog that fails cannot be undone by a deploy

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that a SQLite site moves to etcd by a deploy, and back in the same way. A site was given three `catalog` hosts on which etcd was not installed. Its gateway restarted, and waited for etcd. The operator went back to `catalog: []`, and deployed twice. `reload` was refused each time, and the site served nothing. Its error advised starting the members on empty folders. Restarting the gateway cured it. The fix for [two catalogs](102-two-catalogs.md) caused this: the last release stayed on SQLite.

**Cause.** `Access.identify` requires a catalog that has been read, also for `/v1/admin/reload`. And `Gateway._reload_if_behind` rereads the file only if a node has a higher claim, the config is known to be old, or a sibling disagrees. None of these holds for a gateway that has claimed the nodes for a store which never came up.

**Fix.** A gateway also rereads a changed file while its catalog is not ready. That is safe since it no longer forgets a catalog that [a rescue](685-deploy-before-a-rescue-wipes-the-gateways-memory.md) needs.

**Cost.** Such a gateway reads its config file once a heartbeat. It also takes up a node's removal without the restart that the manual asks for.

**Since then.** A deploy moves no catalog, and the rules above are gone. `catalog move` gives every node a checkpoint first, and refuses to add or remove nodes. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`.
