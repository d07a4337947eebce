# 2658. Times that float32 holds exactly are moved

**Status.** Fixed.

**Found by.** A model testing the fixes of input.

**How it showed.** Scans at 12:01 and 12:06, in float32 minutes since 2000, were saved as 12:00 and 12:05.

**Cause.** The new rounding of float32 times took any round time within a whole spacing.

**Fix.** A round time counts only if float32 stores it as the file's value.

**Cost.** None.

**Tests.** `test_times_that_float32_holds_exactly_stay` in `tests/cf/test_ordinary_files.py`.
