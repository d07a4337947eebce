# 1306. A withdrawn field returns beside an attempt's new bytes

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 105871.

**How it showed.** A step was withdrawn, and an attempt sent new bytes for a key that it had already. `reinstate` then brought back a lower attempt's field beside them.

**Cause.** Such fields are superseded by the upload's claim, and an attempt did not claim its own keys again.

**Fix.** It does if the step has such a field.

**Tests.** `tests/simulations/test_taking_over.py`.
