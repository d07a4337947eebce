# 2073. Second files bounds ignored

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** Two runs have the same cell centres and other bounds. The second run's global mean is 274.31 K and should be 285.03 K, and nothing marks it. If the first file had no bounds, the second run's area means are refused.

**Cause.** `client/cf/grids.py`, `Grids._find`, puts areas into the grid's name only if they come from `cell_measures`. `client/write/grids.py`, `save_columns`, then accepts any saved file.

**Fix.** A run that is new to a grid gets `Conflict` if its own areas weigh the cells otherwise than the site's, and `--set cell_areas=NAME` gives it a grid file of its own. An earlier fix put such areas into the name by itself. A name then depended on what came first, which [split runs in three ways](../naming-grids.md).

**Cost.** A client reads the site's grid file once for each run with bounds. Runs that are stored already keep the site's areas. If the first file had no bounds, area means are still refused until `--grid` gives areas.

**Tests.** `test_each_run_has_its_own_cell_bounds` in `tests/cf/test_places.py`.
