# 2049. Zonal means take other latitudes

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** Two grids have equally many rows. A Dataset puts the zonal means of both at the first one's latitudes, here up to 8° off. Tables are right.

**Cause.** By reading: `cube_of` in client/export/dataset.py takes all regions to be shared between grids, and `places_of` in client/export/places.py labels them by the first.

**Fix.** None has been tried.

**Tests.** `test_zonal_means_keep_their_own_latitudes` in `tests/client/test_every_format_agrees.py` is expected to fail.
