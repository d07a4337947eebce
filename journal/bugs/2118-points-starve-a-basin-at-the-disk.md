# 2118. Points starve a basin at the disk

**Status.** Open.

**Found by.** A model stressing the lake.

**How it showed.** Eight points at a time keep a disk with `disk_operations: 100` busy. A basin's mean is neither answered nor refused for all 45 s, while 660 newer points pass it, and it comes 0.7 s after they stop.

**Cause.** By reading: `DiskQueue._rank` (`flow/disk_queue.py`) lets a waiting turn age only down to 0, while a small answer's head start takes it below 0. So no other turn of an analyst begins while any light user's point waits.

**Fix.** None has been tried.

**Tests.** `test_points_do_not_starve_a_basin` in `tests/cluster/failures/test_nobody_is_held_up.py` is expected to fail.
