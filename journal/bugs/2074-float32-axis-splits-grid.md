# 2074. Float32 axis splits grid

**Status.** The wrong answer is fixed. Open: such axes are still two grids.

**Found by.** A model trying public reports and files.

**How it showed.** Axes that differ only by float32 rounding become two grids. A running mean of the joined runs has 16 of 20 months and is not marked partial. Anomalies and means over members are refused.

**Cause.** `rectangle` in `client/cf/templates.py` keeps the corners and steps to a millionth of a degree, and they name the grid.

**Fix.** Running windows of a series that changes its grid are not whole, as its anomalies and overall statistics already were not. Making one grid of the two failed, and was undone. It took a float32 axis for the simplest even fractions that round to it, which [split other axes and stored runs](../naming-grids.md).

**Cost.** Such a request gets `Incomplete`, and needs upgraded gateways and clients.

**Tests.** `test_a_running_mean_across_two_grids_is_not_whole` in `tests/cf/test_places.py`. `test_float32_rounding_makes_no_second_grid` there is expected to fail.
