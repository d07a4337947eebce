# A stale valid range saved nothing but NaN

**Status.** Open.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file that had been converted to degC still had its `valid_range` in K. xarray showed its values, and the lake saved only NaN without a word. So it did for packed values with a range in unpacked units.

**Cause.** The lake masks wherever netCDF4 does.

**Fix.** A variable that loses every value is refused, but a range that spares some still masks the rest, as in netCDF4. Refusing over ten different values outside the range failed, and was undone: it refused sound files with noisy values ([1907](1907-outliers-refuse-file.md)).

**Tests.** `test_a_stale_range_is_refused` in `tests/cf/test_values.py` is expected to fail for a range that spares some values.
