# A copy is placed by the target's other grid file

**Status:** open.

**Found by:** a model testing the clients and connectors.

**How it showed:** The target already has another file for the run's unstructured grid. That happens when a wrong file was copied once, and then corrected at the source with `--replace-grid`. `copy` reports success. Requests then get `Conflict` while both sites hold the run. Once the source has expired or been freed, they are answered as whole by the target's file: cell 395 for 385.
Wrong answer, silent. After the manual's move, a run gives another cell's values. Until then, a request that worked is refused.
docs/simulations.md says that a copy keeps the run's grid file.

**Cause:** The target (`gateway/transfer/target.py`) fetches only those of `offer.grid_files` for which it has no stream at all. It never compares its file with the source's.

**Fix:** none yet. Compare the newest versions before any field is sent, and refuse with `Conflict`, naming `--replace-grid`.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_a_copy_keeps_its_places_or_is_refused`.
