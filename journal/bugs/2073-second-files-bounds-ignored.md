# 2073. Second files bounds ignored

**Status.** Open.

**Found by.** A model testing rights and libraries.

**How it showed.** Two runs have the same cell centres and other bounds. The second run's global mean is 274.31 K and should be 285.03 K, and nothing marks it. If the first file had no bounds, the second run's area means are refused.

**Cause.** By reading: `client/cf/grids.py`, `Grids._find`, puts areas into the grid's name only if they come from `cell_measures`. `client/write/grids.py`, `save_columns`, then accepts any saved file.

**Fix.** None has been tried.

**Tests.** `test_each_run_has_its_own_cell_bounds` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
