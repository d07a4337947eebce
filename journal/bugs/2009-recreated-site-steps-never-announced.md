# 2009. Recreated site steps never announced

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A site loses its disks and is begun again with `site create --data-lost-for-good`. Another site has a copy of its run. Two steps are then corrected at the new site. A subscriber that began after the site's creation hears `withdrawn` for both, and never hears of the corrections, which are readable.

**Cause.** By reading: `VersionName` in gateway/following/site_log.py is a site, a log and a number, and drops the era that `Origin` has for this purpose. The new log counts from 1 again, so `Versions` in gateway/following/versions.py takes a new step for the old version of which the other site has a copy.

**Fix.** None has been tried.

**Tests.** `test_the_steps_of_a_site_that_was_created_again_are_told` in `tests/cluster/simulations/test_events_after_a_loss.py` is expected to fail.
