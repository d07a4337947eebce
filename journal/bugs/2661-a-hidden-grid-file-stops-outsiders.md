# 2661. A hidden grid file stops outsiders' uploads

**Status.** Fixed. Open: the outsider's areas are then not compared with the file's.

**Found by.** A model testing the fixes of disks and rights.

**How it showed.** Once a project had an unpublished NetCDF run with cell bounds, every outsider's upload on that grid got `Incomplete`.

**Cause.** The fix of 2073 downloads the site's grid file to compare areas, and the fix of 1853 hides that file.

**Fix.** A client that cannot read the file goes on without comparing, as 0.4 did. The gateway would have to compare them instead.

**Cost.** None.

**Tests.** `test_an_outsider_can_write_on_a_grid_whose_file_is_hidden` in `tests/security/test_private_grids.py`. The test after it is expected to fail.
