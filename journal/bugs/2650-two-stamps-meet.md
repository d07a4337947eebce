# 2650. Two stamps meet, and a field is dropped

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Daily totals were stamped at their end, and from day 11 on at their start. The Dataset, NetCDF and the view had 200 mm of 210, and were called whole.

**Cause.** The fix of [2066](2066-anomaly-of-uneven-stamps.md) made one series of variables that differ only in `timeoffset`, if they share no period. Two periods then showed one time, and shared a row.

**Fix.** They stay apart if they share a stamp too.

**Cost.** None.

**Tests.** `test_a_period_stamped_at_its_end_is_kept_beside_the_next_stamped_at_its_start` in `tests/cf/test_statistics_of_files.py`.
