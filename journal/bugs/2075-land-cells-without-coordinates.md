# 2075. Land cells without coordinates

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** An ocean file is refused if its land cells have neither values nor coordinates, and `--grid` does not help. Three real CMIP6 files, of CESM2 and NorESM2, are refused so.

**Cause.** By reading: `_by_coordinates` in `client/cf/grids.py` demands a place for every cell, and does not mask the default fill in coordinates.

**Fix.** None has been tried.

**Tests.** `test_land_cells_need_no_coordinates` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
