# 2069. Empty first period refuses file

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** CAM's first file of daily means is refused for its first record, which has no length. The error names no variable, time or remedy.

**Cause.** `_periods` in `client/cf/times.py` passes that record to `periods_between` in `grib/writer.py`.

**Fix.** A first record of no length is left out, and named in `skipped`. One further on still refuses the file.

**Cost.** None.

**Tests.** `tests/cf/test_times.py`.
