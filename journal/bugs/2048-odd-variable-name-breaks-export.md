# 2048. Odd variable name breaks export

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** A Dataset's variable `%cloud` is acknowledged. Saving it as NetCDF raises `RuntimeError`, and `format=netcdf` gets 500. A variable with a backslash is silently missing when xarray opens the saved Zarr store.

**Cause.** `client/export/dataset.py`, `labelled`, replaces only `/` in a name.

**Fix.** Every character that NetCDF refuses in a name, or that Zarr takes for a path, becomes `_`. The attribute `param` keeps the name.

**Cost.** None.

**Tests.** `test_a_variable_with_an_odd_name_is_saved` in `tests/client/test_every_format_agrees.py`.
