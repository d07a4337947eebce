# 2867. An admin's upload opens a member's run that is in doubt

**Status.** Fixed.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** A member of two projects had a run in doubt at one site. An admin added a day at another site with no project, and the run became open to all. At the first site the same upload is refused.

**Cause.** A site that was asked who has some keys kept quiet about a run in doubt, so all sites agreed to keep them open.

**Fix.** [No step is saved without its project](../no-project-in-doubt.md) any more. A site names a run that is stored in doubt, and no other begins an open run with its keys.

**Cost.** None.

**Tests.** `tests/simulation/doubt_scenes.py`.
