# 2867. An admin's upload opens a member's run that is in doubt

**Status.** Open.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** A member of two projects had a run in doubt at one site. An admin added a day at another site with no project, and the run became open to all. At the first site the same upload is refused.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** None yet.
