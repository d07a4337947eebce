# 1906. Corrected time axis ignored

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Means whose `time_counter` and bounds were moved to 2010 were saved in 2000, by a stale `time_centered`.

**Cause.** A fix of [2062](2062-snapshot-dated-by-other-time.md) believed the named time, even outside the axis's own bounds.

**Fix.** Means are dated by their dimension again. A snapshot is refused if its named time lies outside its dimension's bounds, or more than a step from a dimension without bounds.

**Cost.** An axis of one time and no bounds may be a year from the named time.

**Tests.** `test_means_follow_an_axis_that_was_corrected` and `test_a_snapshot_far_from_an_axis_without_bounds_is_refused` in `tests/cf/test_times.py`.
