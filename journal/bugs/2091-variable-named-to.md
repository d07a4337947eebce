# 2091. Variable named to

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** A file with ICON's ocean temperature `to` is refused whole.

**Cause.** `Overrides.parse` in `grib/naming/overrides.py` refuses the words of the request language as values.

**Fix.** A variable named `to`, `by` or `all` gets an underscore, since no request could name it.

**Cost.** None.

**Tests.** `tests/cf/test_values.py`.
