# An early correction loses a mirror's expiry

**Status.** Fixed.

**Found by.** A model that wrote a script for each known bug and each weakened check.

**How it showed.** A step at a mirror's target was corrected at another site just after it was saved. It was gone after 10 s, and not after the mirror's year.

**Cause.** A job extended new steps every ten heartbeats, and passed over those that were hidden by then. The correction inherited the short expiry.

**Fix.** The commit gives each step the expiry of every mirror that fits it. See [A commit carries its whole expiry](../whole-expiry.md).

**Cost.** Each commit matches its variables against the site's mirrors. One that overlaps an order begins again.

**Tests.** `a_step_has_its_mirrors_expiry_from_its_commit_on` in `tests/simulation/lasting_scenes.py`.
