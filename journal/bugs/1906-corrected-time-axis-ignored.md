# 1906. Corrected time axis ignored

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Means whose `time_counter` and bounds were moved to 2010 were saved in 2000, by a stale `time_centered`.

**Cause.** A fix of [2062](2062-snapshot-dated-by-other-time.md) believed the named time, even outside the axis's own bounds.

**Fix.** Means are dated by their dimension again. A snapshot whose named time lies outside its dimension's bounds is refused.

**Cost.** A snapshot is still dated by the time that it names if a corrected dimension has no bounds.

**Tests.** `test_means_follow_an_axis_that_was_corrected` in `tests/cf/test_times.py`.
