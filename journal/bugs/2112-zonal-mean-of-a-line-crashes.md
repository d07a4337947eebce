# 2112. Zonal mean of a line crashes

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** `zonal-mean` along a trajectory or LineString fails in the gateway with an IndexError.

**Cause.** By reading: `_check_suits` in query/parse/reduce.py lets a line through, and `band_latitudes` in geometry/regions/boxes.py takes it for an area.

**Fix.** None has been tried.

**Tests.** `test_the_zonal_mean_of_a_line_is_refused` in `tests/reductions/test_edges_of_maps.py` is expected to fail.
