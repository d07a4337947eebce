# 1755. A restored site forgets its maintenance

**Status.** Open. The loss of extensions that went with it is fixed.

**Found by.** Reading the design, and then a script on real processes.

**How it showed.** Every folder of a closed site was restored from before it closed, and it started behind a cut. It acknowledged two steps, while another site's `all` was whole without them.

**Cause.** Only the site's own catalog says that it is closed.

**Fix.** None for the short answer. The site's disks and links are then exactly those of a site that restarts behind a cut, which must take writes. The other site sees what it would see of a site that is switched off, for which it must answer `all`. A lease on the account fails the second, and waiting for the others at each start fails the first. Neither was built.
A restore from files does leave a sign on the nodes, so the site could refuse writes until it has heard from the others, as it does after a rescue. That was not built either. A snapshot of a disk leaves no such sign, so the short answer would stay, and every site that is moved to new disks would stop its models during a cut.
Once the link returns, the site now holds its steps and fetches the extensions and cursors of the period that it had lost.

**Cost.** None known.

**Tests.** `tests/simulation/open_maintenance_scenes.py` is expected to fail. `a_site_that_was_restored_from_before_it_closed_gets_the_extension` in `tests/simulation/backlog_scenes.py` passes.
