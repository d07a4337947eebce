# An area sum over the empty rows of a wave grid is short

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A polygon that reached past the last row with cells gave a short sum, with no mark.

**Cause.** The header runs from pole to pole, so the grid counted as global.

**Fix.** The grid ends at its outermost rows with cells.

**Cost.** Points beyond them are `uncovered`, and no longer take a far cell.

**Tests.** `tests/reductions/test_changing_series.py`.
