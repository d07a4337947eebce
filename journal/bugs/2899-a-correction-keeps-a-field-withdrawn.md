# 2899. A correction keeps a lower attempt's field withdrawn

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults. It changed its judge to follow the lake, and an independent reader took that back.

**How it showed.** Attempt 1 saves two variables, and one is withdrawn. Attempt 2 takes over the other, which is then corrected with `replace` and no attempt. `reinstate` leaves the withdrawn field, with the reason `mixed`.
[The manual](../../docs/attempts.md#when-fields-are-mixed) says that bytes which were first saved unnumbered make nothing `mixed`, and the reference model agrees. It needs no fault, and shows on real processes.

**Cause.** A field's first sender is taken from the highest claim on its key, unless its stream notes another. A correction's claim ranks below the attempt that has the key, and nothing was noted.

**Fix.** The commit notes that such bytes were first saved with no number, as it notes a copy's senders. Corrections that are already stored keep the old reading.

**Cost.** One note in the stream for each such correction.

**Tests.** `tests/simulations/test_reinstating_beside_a_correction.py`.
