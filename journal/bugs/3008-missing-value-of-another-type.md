# 3008. A `missing_value` of another type was a number

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A float32 variable with a double's 1e20 had a mean of 1e19 K. A range from 1e20 to -1e20 refused its file.

**Cause.** Both libraries pass over such a code, and netCDF4 applied the empty range.

**Fix.** The reader masks by itself, with each code as text, as a double and as a float. An empty range is none.

**Cost.** None.

**Tests.** `tests/cf/test_values.py`.
