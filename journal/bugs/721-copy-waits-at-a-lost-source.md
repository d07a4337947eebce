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

**Fix.** A field stands while its site has its [version](../version-identity.md). The target's counts as present if it is that version, or if the step's checksum shows the same bytes.
Likewise, only the same version or a checksum lets a copy restore a field that the target has lost.

**Cost.** Where neither tells, the copy gets `Conflict`. Before format 5 it took the two for the same.

**Tests.** `tests/cluster/failures/test_copy_from_a_loss.py`.
