# 1742. Correction misses an extension after two maintenances

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** Two maintenances overlapped. The site that returned first corrected a step of the other, with the expiry from before an extension.

**Cause.** Closed sites were sent no extensions, and fetched only their own.

**Fix.** A returning site fetches the other closed sites' backlogs before it serves, and uses no account whose backlog may be short.

**Cost.** A site that returns with `--stopped` may take another closed site for silent.

**Tests.** `a_site_that_was_closed_too_catches_up` in `tests/simulation/backlog_scenes.py`.
