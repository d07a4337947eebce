# 1908. Stale range masks dataset extremes

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Monthly sums of daily rain kept a `valid_range` of 0 to 1000 in xarray, and July's 1,240 mm was saved as NaN.

**Cause.** A fix of [2083](2083-flags-replace-units.md) applied the range to stores and Datasets.

**Fix.** That rule was undone.

**Cost.** 2083 needed another fix.

**Tests.** `test_a_range_does_not_count_in_stores_and_datasets` in `tests/cf/test_values.py`.
