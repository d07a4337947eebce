# 1900. One model with two sets of bounds

**Status.** Open.

**Found by.** A model fixing [2073](2073-second-files-bounds-ignored.md).

**How it showed.** A model's second run has the same cell centres and other bounds. Its area means are weighted by the first run's areas.

**Cause.** As in 2073, areas that come from bounds are no part of a grid's name.

**Fix.** The fix that failed for 2073 did not cover this. The site's areas may have come from `--grid`, and then rightly differ from the bounds. A grid file does not record where its areas came from.

**Tests.** `test_each_run_has_its_own_cell_bounds` in `tests/cf/test_places.py` is expected to fail.
