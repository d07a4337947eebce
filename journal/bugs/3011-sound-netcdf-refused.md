# 3011. Sound files and requests were refused

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** NetCDF in a zip, ICON's absolute times, whole months since a date, a file with one variable's labels repeated, and the global mean of an ocean grid.

**Cause.** Only GRIB was unpacked, only cftime's units were read, and a statistic ignored `spans_the_globe`.

**Fix.** Each is read or answered.

**Cost.** An archive is unpacked in the scratch folder.

**Tests.** `tests/cf/test_archives.py`, `tests/cf/test_times.py`, `tests/cf/test_values.py` and `tests/cf/test_evidence_of_grids.py`.
