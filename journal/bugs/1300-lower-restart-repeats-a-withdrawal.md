# 1300. A lower attempt's restart repeats a withdrawal

**Status.** Fixed.

**Found by.** Random histories, seeds 90782 and 91070, and 100167 and 100470 with 20 calls.

**How it showed.** A restart hid a step that was at two sites, and a subscriber heard of that. After a restart with a lower number, which hid nothing, it heard the withdrawal again.

**Cause.** Two sites' withdrawals count as one if they have the same cause, and an attempt's cause was read from the change's epoch. But a late attempt moves a change to an earlier epoch, and not at the site that made it. So the two causes came apart after the subscriber had heard one of them.

**Fix.** A hiding records the attempt that made it, as it does an order. A cause never changes, and epochs decide only which withdrawals are told together, and when. We first let causes decide that too, but a subscriber then missed a version that a late attempt had saved between two others.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
