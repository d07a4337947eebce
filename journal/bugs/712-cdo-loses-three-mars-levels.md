# In NetCDF, three kinds of MARS level are no levels to CDO

**Status.** Fixed. The fix of 309 caused it, that of [659](659-cdo-loses-unknown-levels.md) left it, and it was never released.

**Found by.** A model testing the fixes to the clients.

**How it showed.** Fields with `levtype=hhl` were saved as one variable for each level, so that
`cdo sellevel` failed. The same fields without MARS keys had an axis, as both have in the last release.

**Cause.** Hybrid height and pressure levels were listed only by ecCodes' names, and flight levels
not at all.

**Fix.** `hhl`, `hpl` and `fl` are listed.

**Cost.** None.

**Tests.** `tests/client/test_netcdf.py`.
