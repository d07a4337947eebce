# Raising `copies` leaves the catalog's log on one node

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A site of four nodes has `copies: 1`. The operator raises that to 3, or to 2, and the gateways reload. `settle` returns, and status has no missing copy. Then the catalog store and the first node's disk are lost, as when one machine with a SQLite catalog dies. Every field still has a copy, but every call fails with "the nodes' records of the catalog have a gap". A site that began with three copies rebuilds itself.

The promise: after `settle`, the catalog is rebuilt from the nodes of all machines but one.

**Cause:** The checkpoint and the earlier entries were synced on one node. `Janitor._watch_nodes` in `gateway/upkeep/janitor.py` owes a checkpoint when a disk's standing changes, and not when `log_copies` does. So they stay there until a node or the janitor restarts, or the log has grown by 10,000 entries.

**Fix:** The janitor owes a checkpoint whenever `log_copies` changes, and `settle` waits for it.

**Cost:** One checkpoint.

**Tests:** `tests/cluster/failures/test_raised_copies.py`.
