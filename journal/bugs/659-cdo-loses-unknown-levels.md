# 659. In NetCDF, some levels are no levels to CDO, and soil layers break CF

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** ICON's model levels (`generalVerticalLayer`) and surfaces of potential vorticity were saved as NetCDF. CDO saw a surface variable for each level, such as `t_levelist2` at level 0, and `cdo sellevel,2` failed. A file of `depthBelowLandLayer` failed `compliance-checker --criteria lenient`, which the manual says that files pass. Both work in the release. The fix of 309 caused this, and was never released.

**Cause.** `level_attributes` in `client/export/cf.py` gives no `axis` to a kind of level that it does not list, so `netcdf.py` splits the variable as it would by member. Soil depths have `axis` and no `units`.

**Fix.** The other kinds whose direction is known are listed, with the unit 1 as in the release. Leaving an unknown kind as an axis without `axis` was tried: CDO then reads it as a row of the grid. With `axis` and no direction the file breaks CF.

**Cost.** A kind with no known direction, such as isothermal surfaces, is still split into one variable for each level.

**Tests.** `tests/client/test_netcdf.py`.
