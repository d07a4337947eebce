# 1964. Changes for a closed site go with the site that took them

**Status.** Fixed.

**Found by.** A model reading the rules of maintenance.

**How it showed.** A site was closed and switched off. The only other site took a withdrawal, a restart or an extension, and was then removed. Once the first had returned, it served the hidden step, or let the extended one expire.

**Cause.** Only the sites in service keep such changes. The returning site took "all sites have answered" to mean those of today's config.

**Fix.** The site logs which sites it gives its account to. It refuses to end while one of those is out of the config, unless it hears a whole backlog. The error says to put that site back, or to give its changes up with `--stopped`.
The removal itself cannot be refused, since it is an edit of a file. If the removed site's disks are gone, so are the changes.

**Cost.** After such a removal, `--end` needs `--stopped`, even if nothing was changed. A maintenance that began in format 5 has no such list.

**Tests.** `a_maintenance_waits_for_the_removed_site_that_took_a_change` and the scene after it in `tests/simulation/backlog_scenes.py`.
