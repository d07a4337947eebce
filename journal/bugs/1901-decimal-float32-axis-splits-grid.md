# 1901. Decimal float32 axis splits grid

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Longitudes from 229.589 by 0.25 were two grids in float32 and float64. A running mean had 16 of 20 months.

**Cause.** A fix of [2074](2074-float32-axis-splits-grid.md) preferred any small denominator to the short decimal.

**Fix.** That rule was undone.

**Cost.** 2074 is open again.

**Tests.** `test_short_decimals_are_one_grid_in_float32_and_float64` in `tests/cf/test_places.py`.
