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

**Fix.** A lost version is taken to have the bytes of its key's best other version, unless its site
says that the step's checksum shows others (`gateway/simulations/lost_fields.py`). So it keeps no
sound field out, and comes back with it, in case its disk returns.

**Cost.** One more call to each site that has lost such fields. The checksum cannot tell for a step
from before format 4, or if only some of its lost fields are reinstated. The older version then
comes back, as it does when that site is silent. Two versions stand side by side only after a cut or
from before format 4. A refusal would have left the only sound bytes to be freed.

**Tests.** The three tests of reinstating in `tests/cluster/failures/test_lost_copies.py`.
