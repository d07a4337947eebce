# 2074. Float32 axis splits grid

**Status.** Fixed for statistics at points and over areas. Such axes are still two grids, so maps and plain series come in two parts. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model trying public reports and files.

**How it showed.** Axes that differ only by float32 rounding become two grids. A running mean of the joined runs has 16 of 20 months and is not marked partial. Anomalies and means over members are refused.

**Cause.** `rectangle` in `client/cf/templates.py` keeps the corners and steps to a millionth of a degree, and they name the grid.

**Fix.** The entry gateway finds grids whose parameters agree to 0.0001°, and the planner makes one series of their rows before the first stage over time (`reductions/planning/twins.py`). A series that changes to any other grid has no whole windows, anomalies or overall statistics.
Making one grid of the two at ingest failed, and was undone, since it [split other axes and stored runs](../naming-grids.md). Taking the grid of a stored sibling was not built: files that are sent side by side would split a run that is whole today.

**Cost.** Such a series' stages over time run in the client or at the entry gateway, and not on the nodes. Interpolated points, and an area that is taken after a stage over time, are still refused.

**Tests.** `test_a_statistic_goes_on_across_grids_that_differ_by_rounding` and `test_a_running_mean_across_two_grids_is_not_whole` in `tests/cf/test_places.py`.
