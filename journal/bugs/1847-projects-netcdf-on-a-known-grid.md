# A project's NetCDF on a grid that the site has cannot be extracted

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** The upload was acknowledged, and every point was refused, since an outsider had given the grid file.

**Cause.** The client sent no grid file that the site had, so the project never came to trust it.

**Fix.** Each client sends it once.

**Cost.** One more upload of the coordinates. If an outsider has replaced the file with another, points are still refused until a member or an admin gives one.

**Tests.** `test_a_projects_netcdf_is_readable_on_a_grid_that_an_outsider_brought` in `tests/client/test_grid_files.py`.
