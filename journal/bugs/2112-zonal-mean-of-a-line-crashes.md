# 2112. Zonal mean of a line crashes

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** `zonal-mean` along a trajectory or LineString fails in the gateway with an IndexError.

**Cause.** `_check_suits` in query/parse/reduce.py lets a line through, and `band_latitudes` in geometry/regions/boxes.py takes it for an area.

**Fix.** A line has no area, so its bands and boxes are refused as the request is read. The error advises an `inflation`.

**Cost.** None.

**Tests.** `test_a_line_has_no_zonal_mean` in `tests/reductions/test_edges_of_maps.py`.
