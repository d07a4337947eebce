# 1500. A withdrawal waits behind another field of its step

**Status.** Fixed.

**Found by.** Random histories, seed 181053.

**How it showed.** Each side of a cut replaced one field that the other had of a step. A subscriber heard of one new field before the old one's withdrawal, and then of the new one again.

**Cause.** Each site had logged its new field first, and the withdrawal of its old one second. So each log waited for the other. A withdrawal could be brought forward past other steps, but not past a change of its own step, even one of other fields.

**Fix.** Only the changes of one field have an order that must be kept. If logs wait for each other, a withdrawal passes all changes of other fields.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
