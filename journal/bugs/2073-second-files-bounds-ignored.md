# 2073. Second files bounds ignored

**Status.** Open.

**Found by.** A model testing rights and libraries.

**How it showed.** Two runs have the same cell centres and other bounds. The second run's global mean is 274.31 K and should be 285.03 K, and nothing marks it. If the first file had no bounds, the second run's area means are refused.

**Cause.** `client/cf/grids.py`, `Grids._find`, puts areas into the grid's name only if they come from `cell_measures`. `client/write/grids.py`, `save_columns`, then accepts any saved file.

**Fix.** One failed, and was undone. It put the areas into the name where they differed from the site's by over 1%. A name then depended on what came first, which [split runs in three ways](../naming-grids.md).

**Tests.** `test_each_run_has_its_own_cell_bounds` in `tests/cf/test_places.py` is expected to fail.
