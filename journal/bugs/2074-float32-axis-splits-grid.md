# 2074. Float32 axis splits grid

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Axes that differ only by float32 rounding become two grids. A running mean of the joined runs has 16 of 20 months and is not marked partial. Anomalies and means over members are refused.

**Cause.** By reading: `rectangle` in `client/cf/templates.py` keeps the corners and steps to a millionth of a degree, and they name the grid.

**Fix.** None has been tried.

**Tests.** `test_float32_rounding_makes_no_second_grid` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
