# A stale valid range saved nothing but NaN

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file that had been converted to degC still had its `valid_range` in K. xarray showed its values, and the lake saved only NaN without a word. So it did for packed values with a range in unpacked units.

**Cause.** The lake masks wherever netCDF4 does.

**Fix.** A variable that loses every value in that way is refused.

**Cost.** A wrong range that spares some values still masks the others, as in netCDF4.

**Tests.** `tests/cf/test_meanings.py`.
