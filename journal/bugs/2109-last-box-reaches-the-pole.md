# 2109. Last box reaches the pole

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** With `area=60/0/-60/330` and `grid=30/30`, the box at 60° N is the mean of 45° to 90°. With a global or a narrower area it is that of 45° to 75°. Zonal bands have the same fault.

**Cause.** By reading: `_latitudes` in geometry/grids/parallels.py stretches a wide grid that stops one row short of a pole. It does so also for the grid that `target_grid` in geometry/targets.py cuts to the area.

**Fix.** None has been tried.

**Tests.** `test_an_area_s_last_box_is_as_large_as_the_others` in `tests/reductions/test_edges_of_maps.py` is expected to fail.
