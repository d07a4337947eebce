# 2661. A hidden grid file stops outsiders' uploads

**Status.** Fixed.

**Found by.** A model testing the fixes of disks and rights.

**How it showed.** Once a project had an unpublished NetCDF run with cell bounds, every outsider's upload on that grid got `Incomplete`.

**Cause.** The fix of 2073 downloads the site's grid file to compare areas, and the fix of 1853 hides that file.

**Fix.** A client that cannot read the file sends its areas, or a sample of 20,000, and the gateway says only whether they differ. That tells a writer nothing new, since saving one field on the grid shows it the whole file. Going on without comparing was tried first, and gave a run another project's areas.

**Cost.** One more call for a run that is new to a hidden grid. While a site has lost a grid's file, a new run with areas is refused until `--grid` sends it again. A gateway of 0.4 does not compare.

**Tests.** The last two tests of `tests/security/test_private_grids.py`.
