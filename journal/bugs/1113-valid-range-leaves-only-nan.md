# A stale valid range saved nothing but NaN

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file that had been converted to degC still had its `valid_range` in K. xarray showed its values, and the lake saved only NaN without a word. So it did for packed values with a range in unpacked units.

**Cause.** The lake masks wherever netCDF4 does.

**Fix.** A variable is refused if all its values, or over ten different ones, lie outside its range. Marks of bad data are few, and measurements are many. The first fix refused only the loss of every value, so a range that spared some still masked the rest.

**Cost.** A sound range around noisy values is refused too. Up to ten different values are masked, as in netCDF4.

**Tests.** `tests/cf/test_values.py`.
