# 2076. Nominal and true coordinates

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** A file with nominal axes in degrees, which names its true 2-D coordinates, is refused as having none. A real CMIP6 file of BCC-CSM2-HR is refused so.

**Cause.** By reading: `_coordinate` in `client/cf/grids.py` gives up if it finds two latitudes.

**Fix.** None has been tried.

**Tests.** `test_true_coordinates_are_found_beside_nominal_ones` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
