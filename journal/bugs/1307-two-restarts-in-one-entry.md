# 1307. Two restarts in one entry repeat a withdrawal

**Status.** Fixed.

**Found by.** Random histories, seed 160155.

**How it showed.** A site heard of two restarts at once, after a cut. A subscriber heard twice of one step's withdrawal.

**Cause.** A change that clears a step from several streams took all that its entry had hidden in them. So did each stream's last change of that entry.

**Fix.** A hiding that names its order or attempt belongs only to a change of the same.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
