# 2076. Nominal and true coordinates

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** A file with nominal axes in degrees, which names its true 2-D coordinates, is refused as having none. A real CMIP6 file of BCC-CSM2-HR is refused so.

**Cause.** `_coordinate` in `client/cf/grids.py` gives up if it finds two latitudes.

**Fix.** Of several latitudes or longitudes, the one with two dimensions is taken.

**Cost.** None.

**Tests.** `tests/cf/test_places.py`.
