# 2899. A correction keeps a lower attempt's field withdrawn

**Status.** Open. The receipt names the field that was left, and no answer is wrong. The field stays until it expires.

**Found by.** A model that recorded clients' calls under faults. It changed its judge to follow the lake, and an independent reader took that back.

**How it showed.** Attempt 1 saves two variables, and one is withdrawn. Attempt 2 takes over the other, which is then corrected with `replace` and no attempt. `reinstate` leaves the withdrawn field, with the reason `mixed`.
[The manual](../../docs/attempts.md#when-fields-are-mixed) says that bytes which were first saved unnumbered make nothing `mixed`, and the reference model agrees. It needs no fault, and shows on real processes.

**Cause.** Not traced. The lake acts as if the correction's bytes had been first saved by the attempt that owns its key.

**Fix.** None has been tried. One would let more fields stand side by side unmarked, and there was no time to test that.

**Cost.** None.

**Tests.** `test_a_field_comes_back_beside_a_correction_of_a_higher_attempt` in `tests/simulations/test_reinstating_beside_a_correction.py` is expected to fail.
