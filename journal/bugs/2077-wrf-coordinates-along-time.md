# 2077. Wrf coordinates along time

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** WRF's output, whose fixed coordinates repeat at every time, is refused as having none. The error advises `--grid`, which gives the same error.

**Cause.** `_by_coordinates` in `client/cf/grids.py` counts time among the grid's dimensions, so `Reader._fields_in` in `client/cf/fields.py` drops the variable.

**Fix.** Coordinates that repeat along time are taken once. Those that change are refused.

**Cost.** None.

**Tests.** `tests/cf/test_places.py`.
