# Two grids that share a step give two whole halves

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** With `gridspec=all`, a run that wrote one step on both grids had two whole overall means.

**Cause.** One shared time made the grids count as written side by side.

**Fix.** A grid's overall statistic is whole only if its times come within one of its own steps of all the others'.

**Cost.** None.

**Tests.** `tests/reductions/test_changing_series.py`.
