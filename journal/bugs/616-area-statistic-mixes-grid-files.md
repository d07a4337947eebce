# An area statistic is not refused when two sites' grid files disagree

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** A run on an unstructured grid lies at two sites whose grid files differ, as when `--replace-grid` was given at only one. The plain request gets `Conflict`. With `area-mean`, `area-max` or `overall-mean/area-mean` it is answered as whole, and each site uses its own cells: 280.735 for a step whose mean is 280.405.
Wrong answer, silent. One series of area statistics is taken over two different sets of cells.
docs/features.md says that a request is refused if two sites' files disagree. docs/reductions.md says that a statistic equals the reference code applied to the unreduced answer.

**Cause:** Only the client compares sites, in `Ledger._check_cells_agree` (`client/results/ledger.py`), and only by `SiteResult.cells`. For an area statistic, `Batcher._read_of` (`gateway/reading/batches.py`) fills `reach` and no `cells`, so nothing is compared.

**Fix:** Each site names the digest of its grid file in `Reach`, and the client refuses with `Conflict` if two differ. A site of an older release names none, and is not compared.

**Cost:** one digest each time that a grid file is read from the nodes.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_an_area_statistic_is_refused_if_the_sites_files_disagree`.
