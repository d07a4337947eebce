# 1502. A copy picks one of two rival versions

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 213145.

**How it showed.** Two sites had saved different bytes for a key during a cut, and a third had one of the two versions. `copy` to the third site succeeded, or got `Conflict`, by which source kept its step longer.

**Cause.** A field that several sites offer is taken from the first. If the target had it already, it was compared with that source alone.

**Fix.** It is compared with every site's, whose digests the commit already has.
We first wrote a separate comparison of the sources, believing that a new field was picked silently too. Its scene showed that a new field was already refused, as any upload is.

**Tests.** `tests/simulations/test_equal_bytes_behind_a_cut.py`.
