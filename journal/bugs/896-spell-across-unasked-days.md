# A spell runs across days that were not asked for

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** Three dates a week apart made a spell of 3.

**Cause.** The spacing of instants was taken from the answer alone.

**Fix.** A spell ends wherever the series has a step due between two rows, at the times of day selected.

**Cost.** None.

**Tests.** `tests/reductions/test_pooling_and_spells.py`.
