# 1900. One model with two sets of bounds

**Status.** Fixed.

**Found by.** A model fixing [2073](2073-second-files-bounds-ignored.md).

**How it showed.** A model's second run has the same cell centres and other bounds. Its area means are weighted by the first run's areas.

**Cause.** As in 2073, areas that come from bounds are no part of a grid's name.

**Fix.** As in 2073. The site's areas may have come from `--grid`, and then rightly differ from the bounds. So a run that is on the grid already goes on, and masked cells are not compared.

**Tests.** `test_each_run_has_its_own_cell_bounds` in `tests/cf/test_places.py`.
