# 1965. A released step misses a late extension

**Status.** Open.

**Found by.** A model reading the rules of maintenance.

**How it showed.** A closed site's step was extended by a year. The site returned without hearing of that, and the step was copied and released. The copy expired at the old time, so the step was lost.

**Cause.** `release` hands on the expiry that the site knows, even while it holds the step.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `a_late_extension_reaches_the_copy_of_a_released_step` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
