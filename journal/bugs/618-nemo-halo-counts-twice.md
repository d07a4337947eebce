# The columns that NEMO's grid repeats count twice in area statistics

**Status:** open.

**Found by:** a model testing the clients and connectors.

**How it showed:** The grid file is a `mesh_mask.nc` in the layout of NEMO before 4.2, whose first and last columns repeat the far ones, and the fields have values there. Shown on a made-up mesh of 28 + 2 columns, and not on a real one. The row that is repeated at the northern fold should do the same.
Wrong answer, silent. Area sums are too large, and means lean towards the seam: about 0.6% of a global sum on a grid of 362 columns, and far more for a box around 73°E.
docs/features.md says that NEMO's file works as it is. docs/reductions.md says that an area sum is an integral, and that a repeated meridian weighs nothing.

**Cause:** `_pick` (`client/inputs/gridfiles.py`) takes `e1t * e2t` for every cell, and `UnstructuredGrid.areas` returns that. Only regular grids give a repeated meridian no weight.

**Fix:** none yet. When the grid is built, give no area to a cell whose centre equals an earlier one's. Mind writers that leave the halo missing: the twin that has values must keep the weight.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_the_columns_that_nemo_repeats_weigh_nothing`.
