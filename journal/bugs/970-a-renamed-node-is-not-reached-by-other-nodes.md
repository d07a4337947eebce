# A renamed node is not reached by the other nodes

**Status.** Fixed before any release.

**Found by.** The simulator's second seed with `--disks 3`, 9711.

**How it showed.** A node with `disks` was renamed, and its disks kept their names. Gateways reached it, and status showed nothing wrong. Then two other disks were emptied,
and their shards were never rebuilt: "too few shards answer". Nothing was lost, but some stripes had no parity left.

**Cause.** A node kept its way to another's disk under that disk's name and address. The way leads over a connection that greets the node by name, and so by its old one.

**Fix.** It is kept under the disk's name and that connection.

**Tests.** The last test in `tests/node/test_peers.py`.
