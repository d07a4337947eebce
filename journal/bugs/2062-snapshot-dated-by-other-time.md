# 2062. Snapshot dated by other time

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** NEMO's end-of-month snapshot, which names `time_instant` as its coordinate, is dated 16 January instead of 1 February. The receipt says only that `time_instant` gives no key.

**Cause.** By reading: `_the_time` in `client/cf/times.py` prefers the dimension's times to those that the variable names.

**Fix.** None has been tried.

**Tests.** `test_a_variable_has_the_time_that_it_names` in `tests/cf/test_times_of_real_files.py` is expected to fail.
