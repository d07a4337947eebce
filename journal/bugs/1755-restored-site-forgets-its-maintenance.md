# 1755. A restored site forgets its maintenance

**Status.** Open. The loss of extensions that went with it is fixed.

**Found by.** Reading the design, and then a script on real processes.

**How it showed.** Every folder of a closed site was restored from before it closed, and it started behind a cut. It acknowledged two steps, while another site's `all` was whole without them.

**Cause.** Only the site's own catalog says that it is closed.

**Fix.** None for the short answer. The site's disks and links are then exactly those of a site that restarts behind a cut, which must take writes. The other site sees what it would see of a site that is switched off, for which it must answer `all`. A lease on the account fails the second, and waiting for the others at each start fails the first. Neither was built.
Once the link returns, the site now holds its steps and fetches the extensions and cursors of the period that it had lost.

**Cost.** None known.

**Tests.** `tests/simulation/open_maintenance_scenes.py` is expected to fail. `a_site_that_was_restored_from_before_it_closed_gets_the_extension` in `tests/simulation/backlog_scenes.py` passes.
