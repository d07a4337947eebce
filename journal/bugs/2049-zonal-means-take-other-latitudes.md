# 2049. Zonal means take other latitudes

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Two grids have equally many rows. A Dataset puts the zonal means of both at the first one's latitudes, here up to 8° off. Tables are right.

**Cause.** `cube_of` in client/export/dataset.py takes all regions to be shared between grids, and `places_of` in client/export/places.py labels them by the first.

**Fix.** Zonal means share an axis only if their latitudes are equal. Otherwise each grid's rows follow each other along `cell`, as the cells of two grids do.

**Cost.** None.

**Tests.** `test_zonal_means_keep_their_own_latitudes` in `tests/client/test_every_format_agrees.py`.
