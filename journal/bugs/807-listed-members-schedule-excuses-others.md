# A schedule that lists its members replaces that of the other members

**Status.** Fixed. The fix of 726 had left it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** One job declared `every=1d, number=1/2` with its upload, and lacked a day. Another gave `every=2d, number=3/4`. The first job's day was then no longer missing. The promise: a declaration holds only for the members that it names (Q12, B5).

**Cause.** `declare` in `gateway/writing/committing/declaring.py` left a key open if the schedule listed any value of it.

**Fix.** The order selects the values that were sent and those that are listed.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
