# 2118. Points starve a basin at the disk

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** Eight points at a time keep a disk with `disk_operations: 100` busy. A basin's mean is neither answered nor refused for all 45 s, while 660 newer points pass it, and it comes 0.7 s after they stop.

**Cause.** A waiting turn aged only down to a rank of 0, while a small answer's head start took it below 0.

**Fix.** A turn ages without end. That alone makes each of a basin's reads wait 3 s, so larger answers together are also owed an eighth of the disk, as ingest and upkeep are.

**Cost.** Points get up to an eighth less of a busy disk.

**Tests.** `test_points_do_not_starve_a_basin` in `tests/cluster/failures/test_nobody_is_held_up.py`, and `test_a_large_answer_is_not_starved_by_ever_new_points` in `tests/flow/test_disk_queue.py`.
