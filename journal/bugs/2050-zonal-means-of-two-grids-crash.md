# 2050. Zonal means of two grids crash

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Zonal means of grids with 19 and 37 rows give NumPy's ValueError as a Dataset, NetCDF or Zarr.

**Cause.** The cause is that of `zonal_means_take_other_latitudes.py`. It shows in `_values` in client/export/dataset.py.

**Fix.** The rule of [2049](2049-zonal-means-take-other-latitudes.md).

**Cost.** None.

**Tests.** `test_zonal_means_of_two_grids_make_a_dataset` in `tests/client/test_every_format_agrees.py`.
