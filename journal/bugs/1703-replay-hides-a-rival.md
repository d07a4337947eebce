# 1703. A replay hides a rival

**Status.** Fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** Behind a cut, attempt 1 repeated attempt 0's bytes, and its receipt listed nothing hidden. At the heal the other site's unnumbered version was hidden for good.

**Cause.** A replay's claim spared only versions of exactly the rank that it repeated.

**Fix.** [An upload hides only what it has compared](../no-guesses-behind-a-cut.md), and a claim hides nothing.

**Cost.** None.

**Tests.** `different_bytes_on_both_sides_stay_as_rivals` in `tests/simulation/cut_scenes.py`.
