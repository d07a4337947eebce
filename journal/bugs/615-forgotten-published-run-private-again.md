# A published run is private again once it is forgotten

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A project's run is published. Its steps expire, and about 1,250 other streams expire after them, so the site forgets it. The run then goes on with the same keys and project. Its new steps are private, and an outsider is told that nothing has those keys. The receipt does say `open=False`. If another site still has steps of the run, it stays published.

The promise: publishing is for the whole run, and for good.

**Cause:** `forget` in `catalog/rules/forgetting.py` drops the simulation's row, which has the mark `published`. The new row takes its owner from the upload and the other sites. The run's record is kept, but `learn` in `catalog/simulations/recording.py` applies only publications that are new to it.

**Fix:** The record was not kept after all: `_forget_records` dropped one that held only a publication. From format 4 on it stays.

**Cost:** A record for each published run.

**Tests:** `tests/cluster/simulations/test_forgotten_runs.py::test_a_published_run_stays_published`.
