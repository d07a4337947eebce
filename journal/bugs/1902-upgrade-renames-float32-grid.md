# 1902. Upgrade renames float32 grid

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** An old and a new client gave the same float32 axis two names. A running mean had 16 of 20 months.

**Cause.** A fix of [2074](2074-float32-axis-splits-grid.md) renamed the axis, and looked for the older name only at one site.

**Fix.** That rule was undone.

**Cost.** 2074 is open again.

**Tests.** `test_a_float32_axis_keeps_the_name_that_stored_runs_have` in `tests/cf/test_places.py`.
