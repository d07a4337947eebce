# 1862. Renamed nodes return to empty folders

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Three renamed nodes were left out of one deploy by a slip. The next gave them other ports and new folders, and all 40 fields were `lost` once they restarted.

**Cause.** The operator's folder remembered removed sites, but not removed nodes.

**Fix.** It keeps them in `removed-nodes.yaml`. A node that returns by its name, or as a further unnamed node of its host, is laid out as if it had never left. It gets a new port only if another process has taken its own.

**Cost.** One more file in the operator's folder. A folder restored from before the slip has the nodes in its own config only if no later config is fetched from the machines.

**Tests.** `tests/security/test_returning_nodes.py`.
