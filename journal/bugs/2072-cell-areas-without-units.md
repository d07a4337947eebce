# 2072. Cell areas without units

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A global mesh has areas in km² with no `units`. The `area-sum` is 5.1e8 kg for 5.1e14, with no warning.

**Cause.** By reading: `factor_of` in `client/inputs/units.py` gives 1 for no units, and nothing compares the areas with the cells' spacing.

**Fix.** None has been tried.

**Tests.** `test_areas_without_units_are_not_taken_for_square_metres` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
