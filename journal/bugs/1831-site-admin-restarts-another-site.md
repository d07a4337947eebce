# A site's admin restarts a run that only another site holds

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** An admin of Lynx alone was refused a withdrawal of a stranger's run at Orca, but its `restart` hid all of that run.

**Cause.** `is_owner` accepted the role `admin` whatever its site.

**Fix.** A site's admin counts as one of its writers, except for changes that stay within the site: a release, and a grid file.

**Cost.** Such an admin no longer withdraws a stranger's run that another site has held too.

**Tests.** `test_a_sites_admin_hides_nothing_at_another_site_but_frees_its_own_copy` in `tests/cluster/simulations/test_reach_of_changes.py`.
