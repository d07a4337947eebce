# A project's forgotten run skips its subscribers past new steps

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A project's unpublished run has three steps at a site, and a cursor has heard them. They expire, and about 1,250 other streams expire there too, so the site forgets the run. The run then goes on at that site with five steps. The cursor, or a saved position, gets only the last two, with no error. It also happens if the run lived on at another site meanwhile. No fault is needed.

The promise: a subscriber gets each step once.

**Cause:** `forget` in `catalog/rules/forgetting.py` keeps no last number for a private simulation, so that its name gives nothing away. The new steps are numbered from 1, and bookmarks still say that 1 to 3 were heard.

**Fix:** From format 4 on, the last number is kept under a hash of the project and the name. Only that project's next run of the name, and its members, get it.

**Cost:** 16 bytes for each such run. One that was forgotten before the upgrade is still numbered from 1.

**Tests:** `tests/cluster/simulations/test_forgotten_runs.py::test_a_cursor_gets_every_new_step_of_a_projects_run`.
