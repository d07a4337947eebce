# 1907. Outliers refuse file

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** A file with a true `valid_min` of 0 and 11 slightly negative values of 3,285 was refused.

**Cause.** A fix of [1113](1113-valid-range-leaves-only-nan.md) took over ten different outliers for proof of a stale range.

**Fix.** That rule was undone.

**Cost.** 1113 needed another fix, by which such a file takes `--set valid_range=mask` or `ignore`.

**Tests.** `test_many_outliers_of_a_true_range_are_missing` in `tests/cf/test_values.py`.
