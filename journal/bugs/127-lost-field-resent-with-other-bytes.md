# 127. A lost field that is resent with other bytes takes its place

**Status:** fixed.

**Found by** a model that reproduced the known issues.

**How it showed.** Every copy of a field was lost, and other bytes were sent for its key. An earlier snapshot then gave the new values, and no subscriber heard (B2, M16).
Lost fields that were sent again with `replace` could be read, but status called them lost until they expired (R8, part of row 405).

**Cause.** A field's digest is lost with it, and the upload was written into its place unchecked. With `replace` the old field was hidden, but still counted as one to keep.

**Fix.** From format 4 on, a field is restored in place only if a digest vouches for it, here or at another site. Otherwise it is saved as a new version, and the lost one is given up:
it is superseded, and upkeep treats its place like that of an expired field. A digest in the catalog for every field would not fit in memory.

**Cost.** Even for the same bytes, subscribers then hear a withdrawal and the step again, and earlier snapshots stay incomplete.

**Tests.** `tests/cluster/failures/test_loss.py`.
