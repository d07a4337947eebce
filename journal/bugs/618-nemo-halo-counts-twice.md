# The columns that NEMO's grid repeats count twice in area statistics

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** The grid file is a `mesh_mask.nc` in the layout of NEMO before 4.2, whose first and last columns repeat the far ones, and the fields have values there. Shown on a made-up mesh of 28 + 2 columns, and not on a real one. The row that is repeated at the northern fold should do the same.
Wrong answer, silent. Area sums are too large, and means lean towards the seam: about 0.6% of a global sum on a grid of 362 columns, and far more for a box around 73°E.
docs/features.md says that NEMO's file works as it is. docs/reductions.md says that an area sum is an integral, and that a repeated meridian weighs nothing.

**Cause:** `_pick` (`client/inputs/gridfiles.py`) takes `e1t * e2t` for every cell, and `UnstructuredGrid.areas` returns that. Only regular grids give a repeated meridian no weight.

**Fix:** When a NEMO file is read, its first and last columns and the repeated cells of its northern fold get no area. Doing this for any two cells with one centre was rejected, since the cells at a regular grid's pole share theirs.

**Cost:** such a file now differs from the one that an older release stored, so sending it again needs `--replace-grid`. The stored one gives the right areas too: see [757](757-nemo-fold-still-counts-twice.md).

**Tests:** `tests/client/test_grid_file_versions.py`: `test_the_columns_that_nemo_repeats_weigh_nothing`.
