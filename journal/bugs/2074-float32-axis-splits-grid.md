# 2074. Float32 axis splits grid

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** Axes that differ only by float32 rounding become two grids. A running mean of the joined runs has 16 of 20 months and is not marked partial. Anomalies and means over members are refused.

**Cause.** `rectangle` in `client/cf/templates.py` keeps the corners and steps to a millionth of a degree, and they name the grid.

**Fix.** A float32 axis is taken for the simplest even fractions that round to exactly it. A model that has fields on the rounded grid stays there. Rounding float64 axes to float32 instead would have renamed and moved exact grids.

**Cost.** One listing of keys for each such file. Axes that were computed in float32, or that are no fractions with a denominator up to 3,600, still make a grid of their own.

**Tests.** `tests/cf/test_places.py`.
