# 1340. Two empty files stay after a disk error

**Status.** Fixed in e2fd9756. Nothing was lost or wrong.

**Found by.** The promise check on real processes, with seed 3401, etcd and three disks a node, on e4f42982.

**How it showed.** "Files of a volume outlive its fields". A disk began to give EIO just as its node created a volume. The two empty files were still there at the end, though the disk had been mended under the running node.

**Cause.** The node had not registered the volume, so no clean-up saw it. With one disk a node, that fault ends with a restart, which hid the bug.

**Fix.** A node registers a volume even if opening its new files fails.

**Tests.** In `tests/node/test_failing_disks.py`.
