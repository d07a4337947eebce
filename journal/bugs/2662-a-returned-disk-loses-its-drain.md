# 2662. A returned disk loses its drain

**Status.** Fixed.

**Found by.** A model testing the fixes of disks and rights.

**How it showed.** A node once ran on an empty folder, and got its disk back. Renaming it then lost a later drain, or revived one that had been undone.

**Cause.** The fix of 1927 noted the drain for the empty disk, which was the last to enrol under that name.

**Fix.** A drain names the serial of the disk that serves under that name. Enrolling a returned disk again was not tried, since the time of its enrolment also decides which disk is believed.

**Cost.** None. An order that is given while the disk is away is still noted for the disk that enrolled last.

**Tests.** `renaming_keeps_the_last_order_for_a_disk_that_was_once_away` in `tests/simulation/drain_scenes.py`.
