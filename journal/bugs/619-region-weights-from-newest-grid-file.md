# A statistic's cells and weights come from another grid file than its value

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** An area statistic on an unstructured grid is read with `as_of` from before a `--replace-grid`, or its `region` is first used after one. Also, once a version between two others has been withdrawn, `region.weights` of every new answer raises `Incomplete`.
Wrong labels, silent. `series.region` gives cells and weights that the statistic was not taken over. The statistic itself is right.
docs/simulations.md says that `as_of` gives the same answer as before. By docs/reductions.md, `series.region.weights` reproduces the statistic.

**Cause:** `Region._coordinates` (`client/results/regions.py`) downloads `step=all` of the grid's stream when it is first needed, with no snapshot, and takes the last version. A withdrawn version is a gap in `all`.

**Fix:** The site names the version that it used in `Reach`, and the client downloads only that one.

**Cost:** none.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_a_snapshots_region_has_the_cells_of_its_own_grid_file`, and `test_a_withdrawn_version_does_not_hide_a_regions_weights`.
