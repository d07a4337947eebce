# 1309. A mirror skips what was released just before its order

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 162680.

**How it showed.** A site released some steps, and a mirror to it was ordered at once. It never brought them back. They stayed readable at another site.

**Cause.** A released step expires a moment later, here after the order, and a mirror leaves out what has expired since its order.

**Fix.** For a released field, only the time of its release counts.

**Tests.** `tests/simulations/test_mirror_after_a_release.py`.
