# 1813. A hung disk stops its node's restart

**Status.** Fixed for a node that is stopped. Open for one that gets SIGKILL.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** The old process could not end, so the new one found every sound disk locked.

**Cause.** A thread that waits for a hung disk keeps all its process's files open, and the node exited without closing any.

**Fix.** It first closes its port, and lets go of each disk that answers within 2 s. A node that gets SIGKILL has no such chance. Its successor could see that it is dying, and take over the disks' own locks. But the port and the journals' locks are among the same open files, which only the kernel can close. That needs a process for each disk, which is another design of the node. Until then, stop such a node with SIGTERM, as its unit does, or reboot its machine.

**Cost.** A stop takes up to 2 s longer.

**Tests.** `test_a_node_that_cannot_end_lets_go_of_its_sound_disks` in `tests/node/test_hung_disks.py`. SIGKILL has none: only a frozen file system keeps a killed process's files open, and freezing one needs root.
