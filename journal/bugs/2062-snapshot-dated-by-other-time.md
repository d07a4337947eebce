# 2062. Snapshot dated by other time

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** NEMO's end-of-month snapshot, which names `time_instant` as its coordinate, is dated 16 January instead of 1 February. The receipt says only that `time_instant` gives no key.

**Cause.** `_the_time` in `client/cf/times.py` prefers the dimension's times to those that the variable names.

**Fix.** A snapshot that names one coordinate with the standard name `time` is dated by it. One that names none or several, where they differ from its dimension's, is refused. The first fix dated means so too ([1906](1906-corrected-time-axis-ignored.md)).

**Cost.** Such snapshots that were saved before keep their wrong dates, and must be withdrawn and sent again.

**Tests.** `tests/cf/test_times.py`.
