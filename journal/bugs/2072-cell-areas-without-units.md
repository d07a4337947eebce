# 2072. Cell areas without units

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A global mesh has areas in km² with no `units`. The `area-sum` is 5.1e8 kg for 5.1e14, with no warning.

**Cause.** `factor_of` in `client/inputs/units.py` gives 1 for no units, and nothing compares the areas with the cells' spacing.

**Fix.** Areas without units are compared with the squared distance to the nearest cell, for 15 cells, and refused if the median is 1,000 times off.

**Cost.** Relative weights without units are refused too.

**Tests.** `tests/cf/test_places.py`.
