# `reinstate` leaves a sound field withdrawn for the sake of a lost copy

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A run was moved to a site with `copies: 1`, and withdrawn at its source with
`free`. The target then lost a disk. `reinstate`, at the source or everywhere, succeeded with no
steps, so the only sound bytes stayed due to be freed in three days. If both copies had been
withdrawn, it brought back only the lost one. Withdrawing the lost copy with `site`, and then
reinstating at the source, works. The promise: `reinstate` leaves out only fields that have expired,
or been replaced or saved again (M10).

**Cause.** In `gateway/simulations/reinstating.py`, a lost field is a version with an empty digest.
It wins as the readable one, or as the last withdrawn, and `_is_like` finds no other version like an
empty digest.

**Fix.** At first, a lost version was taken to have the bytes of its key's best other version, unless its step's
checksum showed others. That could bring back an older version. Now [versions are compared by identity](../version-identity.md).
A lost copy comes back with its version, and a lost rival keeps it out. A move is a `release`, which first verifies the other copy.

**Cost.** None.

**Tests.** `tests/cluster/failures/test_lost_copies.py` and `tests/simulations/test_versions_behind_a_cut.py`.
