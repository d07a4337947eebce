# `reinstate` leaves a sound field withdrawn for the sake of a lost copy

**Status.** Open.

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

**Fix.** None yet. Let a lost field that `copy` saved be no rival, as an expired one is not. For
others, compare the step's checksum, or refuse and say why.

**Tests.** `test_a_moved_field_can_be_reinstated_once_its_copy_is_lost` in
`tests/cluster/failures/test_lost_copies.py` is expected to fail.
