# A stale valid range saved nothing but NaN

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file that had been converted to degC still had its `valid_range` in K. xarray showed its values, and the lake saved only NaN without a word. So it did for packed values with a range in unpacked units.

**Cause.** The lake masks wherever netCDF4 does.

**Fix.** A value outside the range is refused, unless it is one of the variable's flags or its writer has chosen `--set valid_range=mask` or `ignore`.
Two rules that guessed came first. Refusing over ten different outliers refused sound files ([1907](1907-outliers-refuse-file.md)). Refusing over 5% of junk besides 16 codes turned a storm's maximum into NaN. Values from -40 to 64 with a range that ends at 60 are byte for byte those of an instrument that is trusted only up to 60, so only the writer can say.

That also refused sound files which mark unknown cells only by their range. So a marker is missing too, if every other value of its field lies within the range. Markers are a few usual fills, such as -9999 and 1e20, and an integer type's last eight codes. A measured quantity gets there only through other values outside the range, and those are refused.
Packing anew stretches values to the ends of a type, so the last codes count only if the range ends an eighth of the type below them, and the scale is positive. Taking every value above 1e19 for a fill was dropped, since molecules per square metre are that large.

**Cost.** A sound file needs the option if a value outside a true range could have been measured, as slightly negative rain could.

**Tests.** `test_a_range_makes_no_value_missing_unasked`, `test_what_may_have_been_measured_is_no_marker` and `test_the_choice_for_a_range_is_no_key` in `tests/cf/test_values.py`.
