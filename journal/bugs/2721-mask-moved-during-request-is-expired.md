# A mask that moves during a request is called expired

**Status.** Fixed, but for a mask that is read again after the answer has begun.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** A masked mean without `as_of` was refused as `expired` if its mask was copied and released while the request waited for a far site.

**Cause.** A mask is read at its answer's snapshot, and a snapshot cannot read a later copy (1788).

**Fix.** If the user gave no `as_of` and the mask has expired, the answer opens anew with a new snapshot, up to three times. Reading only the mask anew would have brought back 2034. A mask is also read again if a site's result is replaced while the answer is sent. A move at that moment still gets a refusal, and never a wrong answer.

**Cost.** A request whose mask has really expired is opened four times before it is refused.

**Tests.** `a_mask_that_moves_during_a_request_is_read` in `tests/simulation/one_call_scenes.py`.
