# 2087. Unsigned ignores valid range

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** In an `_Unsigned` variable, a code outside `valid_range` comes back as a cloud cover of 127%. netCDF4 masks it.

**Cause.** By reading: `Source.read` in `client/cf/opening.py` turns all of netCDF4's masking off for such a variable.

**Fix.** None has been tried.

**Tests.** `test_an_unsigned_variable_has_its_valid_range` in `tests/cf/test_values_of_real_files.py` is expected to fail.
