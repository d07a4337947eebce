# 1702. A stray attempt hides an unnumbered step

**Status.** Fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** A cut-off site saved an unnumbered step after attempt 3 had begun elsewhere. A stray attempt 2 hid it at the heal.

**Cause.** The field ranked below the highest attempt that its own site knew, and any higher claim hid it.

**Fix.** [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Cost.** A moved job that overlaps must call `restart`, or its readers get `Conflict`.

**Tests.** `different_bytes_on_both_sides_stay_as_rivals` in `tests/simulation/cut_scenes.py`.
