# 1301. Withdrawn rivals stop a choice between others

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 100219.

**How it showed.** Two days had rival versions, and both of one day were withdrawn. `withdraw(site=)` for the two days got `BadRequest`, which said that no other site had other bytes.

**Cause.** Only a readable version counted as a rival.

**Fix.** A withdrawn version's rival may be withdrawn too.

**Tests.** `tests/simulations/test_choosing_among_rivals.py`.
