# A reinstated copy is announced once its original has expired

**Status.** Fixed. The merge by fields caused it: commit 69555ef5 gives no such event.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A step was copied, and withdrawn and reinstated at both sites. A subscriber heard
of that. Once the original had expired, it resumed from its last event, and got the step again as a
backfill. The promise: a field is told once, and a copy is not announced.

**Cause.** The event's position had passed only the first site's reinstatement. The second site's was
no news only while the first could still read the field.

**Fix.** At first the orders' times showed that two reinstatements were one. Now an order has one name at
every site, and expiry plays no part. See [telling by identity](../telling-by-identity.md).

**Cost.** None.

**Tests.** `tests/simulations/test_late_subscribers.py`.
