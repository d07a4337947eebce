# 2073. Second files bounds ignored

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** Two runs have the same cell centres and other bounds. The second run's global mean is 274.31 K and should be 285.03 K, and nothing marks it. If the first file had no bounds, the second run's area means are refused.

**Cause.** `client/cf/grids.py`, `Grids._find`, puts areas into the grid's name only if they come from `cell_measures`. `client/write/grids.py`, `save_columns`, then accepts any saved file.

**Fix.** The client compares a file's areas with each version of the site's grid file, and with those of the same upload. If they differ by over 1%, they become part of the grid's name. Naming every grid by its areas would have moved stored runs to another grid as they go on.

**Cost.** An upload on such a grid downloads the site's grid file. A model that has fields on the shared grid stays there whatever its bounds, and needs `--replace-grid` for other areas. Two first uploads at the same moment may still share one file.

**Tests.** `tests/cf/test_places.py`.
