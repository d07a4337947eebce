# A mask that moves during a request is called expired

**Status.** Fixed.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** A masked mean without `as_of` was refused as `expired` if its mask was copied and released while the request waited for a far site.

**Cause.** A mask is read at its answer's snapshot, and a snapshot cannot read a later copy (1788).

**Fix.** If the user gave no `as_of` and the mask has expired, the answer opens anew with a new snapshot, up to three times. Reading only the mask anew would have brought back 2034. A mask is also read again if a site's result is replaced while the answer is sent. If it has expired or moved by then, the answer keeps the one that it has read. Its snapshot is then refused, so no later answer can differ from it.

**Cost.** A request whose mask has really expired is opened four times before it is refused.

**Tests.** `a_mask_that_moves_during_a_request_is_read` and the scene after it in `tests/simulation/one_call_scenes.py`.
