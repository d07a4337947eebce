# 2109. Last box reaches the pole

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** With `area=60/0/-60/330` and `grid=30/30`, the box at 60° N is the mean of 45° to 90°. With a global or a narrower area it is that of 45° to 75°. Zonal bands have the same fault.

**Cause.** `_latitudes` in geometry/grids/parallels.py stretches a wide grid that stops one row short of a pole. It does so also for the grid that `target_grid` in geometry/targets.py cuts to the area.

**Fix.** A target grid says whether its area reaches each pole, and only then are its last boxes stretched.

**Cost.** None.

**Tests.** `test_a_box_does_not_depend_on_the_area_around_it` in `tests/reductions/test_edges_of_maps.py`.
