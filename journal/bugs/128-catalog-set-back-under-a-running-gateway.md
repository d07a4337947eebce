# A catalog that goes back in time under a running gateway is believed

**Status.** Partly fixed.

**Found by.** A model reviewing when a catalog may be believed.

**How it showed.** A gateway was paused, and its sibling saved steps on two nodes. The SQLite file and one of those nodes were set back, and the other node fell silent. The gateway resumed, and went on from the old catalog. A machine that is restored with its memory does the same. The case of etcd restored within a second was not reproduced: its members must all restart and elect a leader between two of the gateway's checks.

**Cause.** A gateway compared a SQLite catalog with the nodes only when it started.

**Fix.** It does so again whenever either of its clocks has leapt by over 5 s, as it already did for etcd.

What is left has no known fix. A restored machine whose clocks go on from the snapshot shows nothing, and its node vouches for the log as sincerely as before. If the only other node that has the later entries is silent, everything that answers is as it would be had they never been written. Only hearing every node for every call would tell, and one dead node would then stop the site.

**Cost.** A gateway with SQLite that resumes after a pause, or whose clock is stepped forwards, waits as a starting one does if two nodes that are not retired cannot vouch for the log.

**Tests.** The paused gateway of `test_a_snapshot_that_keeps_inodes_is_not_believed_while_a_node_is_silent` in `tests/cluster/failures/test_restores.py`. What is left needs a virtual machine to show.
