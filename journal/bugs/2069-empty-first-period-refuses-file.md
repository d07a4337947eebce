# 2069. Empty first period refuses file

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** CAM's first file of daily means is refused for its first record, which has no length. The error names no variable, time or remedy.

**Cause.** By reading: `_periods` in `client/cf/times.py` passes that record to `periods_between` in `grib/writer.py`.

**Fix.** None has been tried.

**Tests.** `test_a_first_period_of_no_length_refuses_no_file` in `tests/cf/test_times_of_real_files.py` is expected to fail.
