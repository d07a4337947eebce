# 1964. Changes for a closed site go with the site that took them

**Status.** Open.

**Found by.** A model reading the rules of maintenance.

**How it showed.** A site was closed and switched off. The only other site took a withdrawal, a restart or an extension, and was then removed. Once the first had returned, it served the hidden step, or let the extended one expire.

**Cause.** Only the sites in service keep such changes, and nothing refuses the removal of the last.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `a_change_reaches_a_closed_site_though_its_taker_is_removed` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
