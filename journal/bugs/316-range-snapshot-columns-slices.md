# 316. Ranges, a snapshot, names of columns, and slices of a view

**Status:** fixed.

**Found by** a model reading the journal's open leads.

**How it showed.** A resumed Polytope download began again at its first byte. Cropped GRIB had no `X-Snapshot`. A key named `value` or `station` was lost under the column of that name.
Of 700 drawn selections, some backward slices of a view raised, and those that start before the axis gave all of it in place of nothing.

**Cause.** The first three were never handled. The slices are a fault of xarray's lazy arrays and of Dask, and show with a NetCDF file too.

**Fix.** A download honours `Range`, cropped GRIB names its snapshot, and such a key is called `key_NAME`. A view turns a backward slice into its indices.
So does the coordinate `time` of forecasts, which Dask holds too, and which was overlooked at first.

**Cost.** None.

**Tests.** `tests/frontends/test_polytope.py`, `tests/gridded/test_same_place.py`, `tests/client/test_export.py` and `tests/gridded/test_lazy.py`.
Also `tests/gridded/test_backward_slices.py`.
