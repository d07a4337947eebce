# 1706. A name that two sites share restarts both runs

**Status.** Fixed.

**Found by.** A model following up a lead.

**How it showed.** Two writers called different runs `spinup`, each at their own site. An admin's restart by that name hid both.

**Cause.** A selector with a name was never checked for fitting several runs, though a name is unique only within a site.

**Fix.** `restart`, `withdraw`, `reinstate` and `release` refuse a name under which sites have different runs. One site may still keep a coupled model's components under one name.

**Cost.** The caller must add a key.

**Tests.** `a_name_that_two_sites_have_for_different_runs_means_neither` in `tests/simulation/restart_scenes.py`.
