# Every reader sees a project's grid files, and each site's disk use and traffic

**Status.** Open.

**Found by.** A model reproducing a known limit.

**How it showed.** A reader in no project can download the coordinates of a grid on which only private fields lie.

**Cause.** A grid file is an open stream that serves the whole site. Disk use and traffic are sums over all projects.

**Fix.** Not made. A stream has one owner for good, while a grid file's readers would have to follow the runs on its grid, at any snapshot. The sums name no run, and writers need them to see whether a site has room.

**Cost.** None.

**Tests.** `test_an_outsider_does_not_see_a_grid_that_only_a_project_uses` in `tests/security/test_open_limits.py`, which is expected to fail.
