# 1521. A release forgets the expiry that a mirror was about to give

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 232911.

**How it showed.** A step with a short expiry was saved at a mirror's site, copied to another, and released within seconds. The other site's copy expired early.

**Cause.** A mirror extends such a step only after some seconds, and the release handed over the expiry that it found.

**Fix.** A site's mirrors extend their steps before it logs a release. If an expiry grows, the release is turned down and begins again.

**Tests.** `a_site_that_is_cleared_before_it_closes_hands_over_its_mirrors_expiry` in `tests/simulation/maintenance_scenes.py`.
