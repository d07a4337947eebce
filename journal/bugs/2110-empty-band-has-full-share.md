# 2110. Empty band has full share

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** On a regional grid, the zonal bands of a `grid` have `share` 1 where the grid covers them in part or not at all. Their boxes have the right share.

**Cause.** `select_bands` in geometry/regions/boxes.py takes the covered ground for the band's area, which `select_boxes` does not.

**Fix.** A band's share is measured against the whole of its boxes, as each box's is.

**Cost.** None.

**Tests.** `test_a_band_has_the_share_that_the_grid_covers` in `tests/reductions/test_edges_of_maps.py`.
