# The backfills of one upload come out of order

**Status.** Fixed.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** One upload replaced steps at several sites. A late subscriber got its backfills in another order than their times. It was shown in the simulator only.

**Cause.** A change that another log waited for was brought forward past the earlier steps of its
upload, if those waited for something themselves. One `reinstate` also went site by site, since its
orders' stamps differ in their last digit.

**Fix.** The merge follows what the earlier step waits for, and overtakes it only in a ring. Changes
that were made within a millisecond go by their steps. See also [718](718-new-version-overtakes-a-withdrawal.md).

**Cost.** None.

**Tests.** `tests/simulations/test_late_subscribers.py` and `tests/gateway/test_merging.py`.
