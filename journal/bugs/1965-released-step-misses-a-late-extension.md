# 1965. A released step misses a late extension

**Status.** Fixed.

**Found by.** A model reading the rules of maintenance.

**How it showed.** A closed site's step was extended by a year. The site returned without hearing of that, and the step was copied and released. The copy expired at the old time, so the step was lost.

**Cause.** `release` handed on the expiry that the site knew, even while it held the step.

**Fix.** The keeper lists its copy as unconfirmed, as it does a correction, and the holding site answers that the expiry is not yet known. That site passes each late extension of a released field on to the run's other sites before its hold ends.
Refusing the release would have been simpler, but would leave no way to move data from a full site during a hold.

**Cost.** The kept copy neither expires nor can be released until the hold ends. If a released step was extended, the hold also waits for the run's other sites.

**Tests.** `a_late_extension_reaches_the_copy_of_a_released_step` in `tests/simulation/backlog_scenes.py`.
