# 2075. Land cells without coordinates

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** An ocean file is refused if its land cells have neither values nor coordinates, and `--grid` does not help. Three real CMIP6 files, of CESM2 and NorESM2, are refused so.

**Cause.** `_by_coordinates` in `client/cf/grids.py` demands a place for every cell, and does not mask the default fill in coordinates.

**Fix.** Cells without coordinates are left out of the list of cells. A variable with a value in one is refused.

**Cost.** The cells' indices then differ from the file's.

**Tests.** `tests/cf/test_places.py`.
