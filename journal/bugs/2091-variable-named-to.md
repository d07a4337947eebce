# 2091. Variable named to

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** A file with ICON's ocean temperature `to` is refused whole.

**Cause.** By reading: `Overrides.parse` in `grib/naming/overrides.py` refuses the words of the request language as values.

**Fix.** None has been tried.

**Tests.** `test_a_variable_may_be_named_to` in `tests/cf/test_values_of_real_files.py` is expected to fail.
