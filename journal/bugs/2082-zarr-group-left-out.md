# 2082. Zarr group left out

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** The variables in a Zarr store's groups are not saved, and `skipped` is empty. A NetCDF file with groups is refused by name.

**Cause.** By reading: `_open` in `client/cf/opening.py` opens only the root, and looks for groups only in NetCDF.

**Fix.** None has been tried.

**Tests.** `test_a_store_s_groups_are_named` in `tests/cf/test_values_of_real_files.py` is expected to fail.
