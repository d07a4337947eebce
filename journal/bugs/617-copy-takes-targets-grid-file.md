# A copy is placed by the target's other grid file

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** The target already has another file for the run's unstructured grid. That happens when a wrong file was copied once, and then corrected at the source with `--replace-grid`. `copy` reports success. Requests then get `Conflict` while both sites hold the run. Once the source has expired or been freed, they are answered as whole by the target's file: cell 395 for 385.
Wrong answer, silent. After the manual's move, a run gives another cell's values. Until then, a request that worked is refused.
docs/simulations.md says that a copy keeps the run's grid file.

**Cause:** The target (`gateway/transfer/target.py`) fetches only those of `offer.grid_files` for which it has no stream at all. It never compares its file with the source's.

**Fix:** Before any field is sent, the target compares the digests of the two sites' newest files, and refuses with `Conflict` if they differ. The message names `--replace-grid`.

**Cost:** Each site reads its file once, unless it has it in memory. A copy to a site that already has a file for the grid waits until the source runs this release.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_a_copy_is_refused_until_both_sites_have_the_same_grid_file`.
