# 1302. An expired rival is told after the versions that followed it

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 103042.

**How it showed.** A step that was saved behind a cut expired, was saved again, and was hidden by a restart or a correction. A late subscriber heard of the expired step last, after the withdrawal.

**Cause.** A new version waits for the withdrawal of the one that the subscriber has, since it may replace that. One field of the step had such a rival, and held back the others.

**Fix.** Of changes that wait for each other, the earliest goes first if it has expired. We first let an expired version pass whatever a later attempt hid, but a correction showed the same fault.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
