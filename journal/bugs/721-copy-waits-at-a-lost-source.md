# A copy waits for an hour at a field that its source has lost and its target has

**Status.** Fixed. The last release failed there too, after 20 s. The wait came with the planning of a
round again when a step expires under it, and was never released.

**Found by.** A model testing the fixes for lost fields.

**How it showed.** A run was copied from Orca to Lynx, and went on there. Lynx lost a disk with
`copies: 1`. A `copy` back to Orca then tried again and again, with "went from lynx during the copy",
and brought none of the sound later steps. It was stopped after four minutes; its patience is an hour.
The promise: a repeated copy sends what the target lacks (M14).

**Cause.** `still_stand` in `gateway/writing/committing/originals.py` took a field with no digest for
one that had gone. The gateway's further tries probably last long enough for it to report progress, and
the client then waits as for any copy that has begun.

**Fix.** A field stands while it keeps its place. Its step's checksum is compared afterwards, as for an upload.

**Cost.** Where the checksum cannot tell, the target's field counts as present, whatever the lost bytes were.

**Tests.** `tests/cluster/failures/test_copy_from_a_loss.py`.
