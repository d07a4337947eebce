# Health and metrics failed to tell of a lost catalog

**Status.** Fixed.

**Found by.** Models testing the operator's manual, and reading the alerts against the code.

**How it showed.** `/v1/health` and `cubelake health` passed while etcd had no quorum, or no node was left. A gateway that waited for a node at its start refused `/metrics`, so the catalog's alert could not fire.

**Cause.** Health asked only whether the catalog had once been believed. Metrics needed the catalog to check the token.

**Fix.** Both health checks fail from when a read of the catalog gives up until one succeeds, while no node answers, and while the config is out of date. They wait for nothing, since clients use them to find a live gateway. Without a catalog, a token that is signed and unexpired gets the one metric `cubelake_catalog_available 0`.

**Cost.** Health lags a lost store by up to `site_deadline` and a half.

**Tests.** `test_a_gateway_without_nodes_or_catalog_says_so` in `tests/operations/test_out_of_step.py`.
