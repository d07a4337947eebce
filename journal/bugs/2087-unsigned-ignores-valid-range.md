# 2087. Unsigned ignores valid range

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** In an `_Unsigned` variable, a code outside `valid_range` comes back as a cloud cover of 127%. netCDF4 masks it.

**Cause.** `Source.read` in `client/cf/opening.py` turns all of netCDF4's masking off for such a variable.

**Fix.** `ValidRange` applies the range itself, alike for a file, a store and a Dataset.

**Cost.** Stores and Datasets are now masked by their range too.

**Tests.** `tests/cf/test_values.py`.
