# 2657. Another site's lost withdrawal undoes a later upload

**Status.** Fixed.

**Found by.** Reading the fix of 2656.

**How it showed.** Orca takes a withdrawal of Kestrel's step. Kestrel goes back to a backup while Orca is down, and a higher attempt sends the step again unchanged. When Orca returns, the step is hidden. `reinstate` brings it back.

**Cause.** The withdrawal names the last entry of Kestrel's that its caller saw, but not that entry's era.

**Fix.** A withdrawal carries the eras of its entries, and so does the order of a takeover or a correction, for each site whose fields it compared. A site that has not passed its own goes by the time, as in [2656](2656-a-relearnt-order-undoes-a-later-upload.md). Times alone would let a slow clock at another site spare fields with no restore at all.

**Cost.** A few bytes in each order. A field that a takeover has spared is a rival of the takeover's, until a writer chooses.

**Tests.** In `tests/cluster/failures/test_relearning.py`, the two tests whose names begin with `test_another_sites`.
