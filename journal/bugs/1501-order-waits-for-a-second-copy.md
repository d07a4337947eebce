# 1501. An order waits for a site's second copy

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 211380.

**How it showed.** A site copied a field, released it and copied it again. A resumed subscriber then heard the steps of an earlier reinstatement out of time order.

**Cause.** An order holds for all copies of its version, so it need not wait for one. But the merge looked past only one copy in each log. The withdrawal waited for the second, and that log's reinstated steps went first.

**Fix.** It looks past all of them.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
