# 2849. A backup from before the upgrade opens a private run

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** It was [1854](1854-restored-site-opens-a-private-run.md) again, with a backup in format 5. An outsider read the step that an admin saved at the restored site.

**Cause.** Only format 6 can record that a site has heard the others, so a site in format 5 never doubted.

**Fix.** In format 5, each gateway must hear the other sites once after it starts.

**Cost.** While a lake without projects is still in format 5, the cost of 1854 follows any restart of a gateway.

**Tests.** `test_a_backup_from_before_the_upgrade_opens_no_private_run` in `tests/compatibility/test_earlier_releases.py`.
