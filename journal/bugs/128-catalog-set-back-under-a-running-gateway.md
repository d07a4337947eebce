# A catalog that goes back in time under a running gateway is believed

**Status.** Fixed, but for a machine that is restored with its memory, where no fix is possible.

**Found by.** A model reviewing when a catalog may be believed.

**How it showed.** A gateway was paused, and its sibling saved steps on two nodes. The SQLite file and one of those nodes were set back, and the other node fell silent. The gateway resumed, and went on from the old catalog. The case of etcd restored within a second was not reproduced: its members must all restart and elect a leader between two of the gateway's checks.

**Cause.** A gateway compared a SQLite catalog with the nodes only when it started. And it relied for 5 s on what etcd's supervisors had said.

**Fix.** With either store, it compares again whenever one of its clocks has leapt by over 5 s. The first fix stopped there, and its test rested for 5 s to pass. Now a gap of over 1 s counts too, if no node has kept its connection through it. Counting every short gap was rejected, since a busy gateway would then wait for a dead node whenever another restarted.

**What cannot be fixed.** A machine is restored with its memory, and its clocks go on from the snapshot. Its node vouches for the log as sincerely as before. The only other node with the later entries is silent, and the third never had them. The one trace is that the third machine's clock has leapt ahead. That is also what a site sees when one node has died and another's clock is wrong, and it must serve through both. Only hearing every node for every call would tell, and one dead node would then stop the site.

**Cost.** A gateway that resumes after such a pause, or whose clock is stepped forwards, waits as a starting one does if two nodes that are not retired cannot vouch for the log.

**Tests.** The paused gateways of `test_a_snapshot_that_keeps_inodes_is_not_believed_while_a_node_is_silent` in `tests/cluster/failures/test_restores.py`, and `tests/catalog/test_stalls.py`, whose last test states the limit.
