# 1304. A refused part drops one that waits

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 105282.

**How it showed.** A part waited, and its attempt then saved other bytes for its keys. The next part was refused, and the waiting one was dropped unnoticed, so that its step's last part waited instead of getting `Conflict`.

**Cause.** A waiting part counted as sent twice if its keys were saved, whatever their bytes.

**Fix.** It also needs the same bytes, unless it is of a lower attempt.

**Tests.** `tests/simulations/test_waiting_parts.py`.
