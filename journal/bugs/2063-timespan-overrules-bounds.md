# 2063. Timespan overrules bounds

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** If one bound is odd, `timespan` files every end-stamped mean one period later than its own sound bounds say, so July gives June. The same option on a file without the odd bound is right. The manual does say that such a time belongs to the later period.

**Cause.** By reading: `_periods` in `client/cf/times.py` drops all bounds unless all have the given length, and never compares the new periods with them.

**Fix.** None has been tried.

**Tests.** `test_timespan_does_not_move_sound_bounds` in `tests/cf/test_times_of_real_files.py` is expected to fail.
