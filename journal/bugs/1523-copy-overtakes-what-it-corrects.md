# 1523. A correction's copy is told before the version that it corrects

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 234768.

**How it showed.** A corrected step was copied, and two restarts followed, the second with a lower number. A late subscriber heard of the copy first. All those versions were hidden by then.

**Cause.** The late restart moved a withdrawal to the front of its log. That waited for a copy of its step at another site, whose log waited for the first.

**Fix.** An attempt's withdrawal, like an order's, does not wait for a copy that it has hidden too.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
