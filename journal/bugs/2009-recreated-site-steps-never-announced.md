# 2009. Recreated site steps never announced

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A site loses its disks and is begun again with `site create --data-lost-for-good`. Another site has a copy of its run. Two steps are then corrected at the new site. A subscriber that began after the site's creation hears `withdrawn` for both, and never hears of the corrections, which are readable.

**Cause.** `VersionName` in gateway/following/site_log.py is a site, a log and a number, and drops the era that `Origin` has for this purpose. The new log counts from 1 again, so `Versions` in gateway/following/versions.py takes a new step for the old version of which the other site has a copy.

**Fix.** A version's name includes the era of its origin, once every site is in format 6. Notes of equal bytes still have no era. Where a number was used twice, a note is not taken for the new version.

**Cost.** None.

**Tests.** `test_a_site_that_is_created_again_refuses_old_cursors_and_has_its_new_steps_told` in `tests/cluster/simulations/test_events_after_a_loss.py`.
