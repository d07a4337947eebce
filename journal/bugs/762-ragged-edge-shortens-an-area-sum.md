# An area at the ragged edge of a reduced grid is short with no mark

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A sub-area of N32 runs from 10°E to 40°E. With `weights=fraction`, the area sum of 1 over 10°E to 16°E was 93% of that polygon, and nothing was listed as `uncovered` (T5). At the edges of a real sub-area of O1280 near the pole, small polygons got as little as 55%. The strip that is left out is at most one cell wide. The release does the same.

**Cause.** Each row of a reduced sub-area begins at its own longitude, and fractions count only its cells' ground. But `RowGrid.nearest` in `geometry/grids/rows.py`, by which `shares_on_grid` judges, takes every row to reach half a step beyond the whole grid's extent.

**Fix.** With `weights=fraction`, a point counts as on the grid only if its own row has a cell there. Other statistics are judged as before, since no cell of theirs is lacking.

**Cost.** Such a polygon needs `partial`.

**Tests.** `tests/reductions/test_changing_series.py`.
