# A stale valid range saved nothing but NaN

**Status.** Fixed. Open: a stale range that masks under 5% of the values still passes.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file that had been converted to degC still had its `valid_range` in K. xarray showed its values, and the lake saved only NaN without a word. So it did for packed values with a range in unpacked units.

**Cause.** The lake masks wherever netCDF4 does.

**Fix.** A variable is refused if it loses every value, or over 5% of them besides noise and codes. Noise lies within about 1% of the range's width from its ends, and codes are the 16 commonest outliers. No rule can go lower without refusing sound files. Values from -40 to 64 with a range that ends at 60 are byte for byte those of an instrument that is trusted only up to 60, whose writer meant them to be masked. Refusing over ten different outliers failed, and was undone: it refused sound files with noisy values ([1907](1907-outliers-refuse-file.md)).

**Cost.** A stale range that takes under 5% of the values cannot be told from a true one, and masks them as in netCDF4. A true range with more junk than that is refused until the junk is made missing.

**Tests.** `test_a_stale_range_is_refused` and `test_many_outliers_of_a_true_range_are_missing` in `tests/cf/test_values.py`.
