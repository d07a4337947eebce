# 2659. A run's own areas are refused as another run's

**Status.** Fixed.

**Found by.** A model testing the fixes of input.

**How it showed.** In an empty lake, a file with cell bounds and its run's `areacella` got `Conflict`.

**Cause.** The fix of 2073 compared the areas from the run's bounds with those that its grid file had taken from its own variable.

**Fix.** A variable of areas is the run's own word, as it is for the grid file.

**Cost.** None.

**Tests.** `test_a_runs_own_areas_go_before_its_bounds` in `tests/cf/test_places.py`.
