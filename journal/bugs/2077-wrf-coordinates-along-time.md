# 2077. Wrf coordinates along time

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** WRF's output, whose fixed coordinates repeat at every time, is refused as having none. The error advises `--grid`, which gives the same error.

**Cause.** By reading: `_by_coordinates` in `client/cf/grids.py` counts time among the grid's dimensions, so `Reader._fields_in` in `client/cf/fields.py` drops the variable.

**Fix.** None has been tried.

**Tests.** `test_coordinates_may_repeat_along_time` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
