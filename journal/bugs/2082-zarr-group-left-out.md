# 2082. Zarr group left out

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** The variables in a Zarr store's groups are not saved, and `skipped` is empty. A NetCDF file with groups is refused by name.

**Cause.** `_open` in `client/cf/opening.py` opens only the root, and looks for groups only in NetCDF.

**Fix.** A store with groups is refused by name, as a NetCDF file is.

**Cost.** Its root must now be opened with xarray too.

**Tests.** `tests/cf/test_values.py`.
