# A copy counts other bytes as present if its source has lost the field

**Status.** Fixed. The fix of [721](721-copy-waits-at-a-lost-source.md) caused it, and was never released.

**Found by.** A model testing the fixes to storage.

**How it showed.** Two sites had saved other bytes for one key behind a cut, so `copy` got `Conflict`. Once the source had lost its disk, the same call succeeded with `present=1`, and the target's version passed for a copy. The promise: if the target has other bytes for a key, `copy` gets `Conflict`.

**Cause.** The step's checksum was compared after the originals had been judged, and its verdict was used only for fields that were being written.

**Fix.** It is compared first.

**Cost.** None.

**Tests.** `tests/cluster/failures/test_copy_from_a_loss.py`.
