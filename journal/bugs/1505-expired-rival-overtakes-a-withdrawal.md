# 1505. An expired rival overtakes a withdrawal

**Status.** Fixed.

**Found by.** Random histories that were drawn with more cuts.

**How it showed.** One member of a step was withdrawn. A site behind a cut then saved both members, and its step expired. A late subscriber heard of that step before the older version and its withdrawal.

**Cause.** One member's changes asked for the order of saving, and the other's for the readable version to come last. The merge broke this circle by giving up the order of saving.

**Fix.** In a circle, the earliest change does not wait for versions that have merely expired. Those can be passed over.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
