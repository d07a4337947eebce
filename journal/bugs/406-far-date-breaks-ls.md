# 406. A far expiry or valid time breaks `ls`

**Status:** fixed.

**Found by** a model testing access and bad input.

**How it showed.** After a writer gave `expires=datetime.max`, or a field valid after the year 9999, every reader's `ls` ended in a traceback,
and EDR's collections failed (K8). `token list` spelled a token's end with the same function.

**Cause.** Times were spelled through `datetime`, which ends with the year 9999.

**Fix.** Valid times are spelled by NumPy, which takes any year. An expiry past the calendar is shown as "the end of the year 9999 or later".
EDR's extents stop at the calendar's ends, since RFC 3339 has no later time.

**Cost.** None.

**Tests.** `tests/cluster/writing/test_extreme_inputs.py::test_times_past_the_year_9999_are_listed`, `tests/cli/test_display.py`.
