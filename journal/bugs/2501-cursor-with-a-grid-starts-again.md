# 2501. A cursor with a grid starts again

**Status.** Fixed.

**Found by.** A model testing the fixes of subscriptions.

**How it showed.** After the upgrade, a cursor whose selector has `grid` brought every step again.

**Cause.** The first fix of [2012](2012-subscription-ignores-grid.md) took `grid` out of the selector, whose hash is part of the cursor's name.

**Fix.** `grid` is given to the extraction and stays in the selector.

**Cost.** None.

**Tests.** `test_a_cursor_whose_selector_has_a_grid_keeps_its_name` in `tests/gateway/test_meaning_of_a_place.py`.
