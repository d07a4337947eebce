# 1743. Cursor goes back after two maintenances

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** Two maintenances overlapped. At the site that returned first, a cursor gave the other's acknowledged steps again.

**Cause.** Closed sites were sent no moves of cursors, and fetched only their own.

**Fix.** A returning site fetches the other closed sites' backlogs before it serves, and uses no account whose backlog may be short.

**Cost.** A site that returns with `--stopped` may take another closed site for silent.

**Tests.** `a_site_that_may_have_missed_changes_does_not_use_the_account` in `tests/simulation/backlog_scenes.py`.
