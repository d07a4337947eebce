# 1812. A hung disk freezes its node

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** A disk hung while it freed a step, and was then asked to check that volume. All the node's disks went down.

**Cause.** The check took the volume's lock on the event loop.

**Fix.** It takes it on a thread.

**Cost.** None.

**Tests.** `test_a_check_that_waits_for_a_hung_disk_leaves_the_event_loop_free` in `tests/node/test_rereading.py`.
