# 2063. Timespan overrules bounds

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** If one bound is odd, `timespan` files every end-stamped mean one period later than its own sound bounds say, so July gives June. The same option on a file without the odd bound is right. The manual does say that such a time belongs to the later period.

**Cause.** `_periods` in `client/cf/times.py` drops all bounds unless all have the given length, and never compares the new periods with them.

**Fix.** Each record is judged by itself. Bounds of the given length stay, and other sound bounds choose the period that holds their middle. Bounds that reach over a tenth beyond that period are refused.

**Cost.** A `timespan` that the bounds contradict no longer overrules them.

**Tests.** `tests/cf/test_times.py`.
