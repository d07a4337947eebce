# A site that was named as stopped used an old account

**Status.** Fixed.

**Found by.** Reading the design.

**How it showed.** A maintenance was ended with `--stopped`, and the site saved a step. The stopped site started behind a cut, and gave `all` without that step.

**Cause.** A starting gateway took the word of all sites in service. There may be none, or they may all have been stopped.

**Fix.** It needs [the word of someone who can know](../maintenance.md#who-can-know-that-a-maintenance-goes-on). `tests/simulation/maintenance_scenes.py` has the test.
