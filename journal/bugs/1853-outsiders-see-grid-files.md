# Every reader sees a project's grid files, and each site's disk use and traffic

**Status.** Fixed for grid files. Open: the sums of disk use and traffic show to every reader.

**Found by.** A model reproducing a known limit.

**How it showed.** A reader in no project can download the coordinates of a grid on which only private fields lie.

**Cause.** A grid file is an open stream that serves the whole site. Disk use and traffic are sums over all projects.

**Fix.** A stream has one owner for good, and a grid file may serve several projects, so it got none. Instead a view hides the file if its grid has runs at the site and the reader sees none of them. Listings do the same from the sites' summaries.
A writer in another project must still learn the file's newest version, or it would take a replaced file for the one in force. So `keys` lists the versions for whoever names the grid.
A file that has no run at first showed to all, since nothing says whose it is. In a lake with projects it now shows to none but admins, and its writer can still send it again or replace it. The sums name no run, and writers need them to see whether a site has room.

[Hiding them](../what-sites-cannot-know.md#trust) was tried. It stopped Prometheus, and an outsider could still count private uploads.

**Cost.** After a stream begins, the next outsider's request looks through the variables on grids that have a file.

**Tests.** `tests/security/test_private_grids.py`.
