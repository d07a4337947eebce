# 127. A lost field that is resent with other bytes takes its place

**Status:** fixed.

**Found by** a model that reproduced the known issues.

**How it showed.** Every copy of a field was lost, and other bytes were sent for its key. An earlier snapshot then gave the new values, and no subscriber heard (B2, M16).
Lost fields that were sent again with `replace` could be read, but status called them lost until they expired (R8, part of row 405).

**Cause.** A field's digest is lost with it, and the upload was written into its place unchecked. With `replace` the old field was hidden, but still counted as one to keep.

**Fix.** From format 4 on, the catalog keeps a checksum of each step's digests, and of each part's. A lost field is restored in place only if that agrees, or another site has the same digest.
Bytes that are known to differ get `Conflict` without `replace`. So do bytes of which nothing can tell, with the advice to send all that the step has lost. With `replace`, or in a retry of the upload that saved it, the field is saved as a new version, and the lost one is given up:
it is superseded, and upkeep treats its place like that of an expired field. A digest for every field would not fit in memory.

The first try had no checksum, and made every such field a new version. The simulator showed that subscribers then heard steps twice which had only been sent again (seed 101).
The second did so only where nothing could tell, but that still let a wrong file in without `replace`.

**Cost.** Four bytes for each live step, and eight for each part. Nothing can tell for a step from before format 4, or one whose lost fields come in other portions than its parts.
Even the same bytes then need `replace`. Subscribers hear a withdrawal and the step again, and earlier snapshots stay incomplete.

**Tests.** `tests/cluster/failures/test_loss.py`. `tests/simulations/test_lasting.py` has the retry.
