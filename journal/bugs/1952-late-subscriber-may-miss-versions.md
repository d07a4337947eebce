# 1952. A late subscriber may miss versions, or hear them out of order

**Status.** Fixed for versions that were skipped, but for the case that [1880](1880-a-gone-rival-is-never-announced.md) leaves open. Open for order: a withdrawal or a version that is gone may still come before its turn.

**Found by.** A model that compared the manual with the promises.

**How it showed.** The manual allows withdrawals and expired versions to come out of order, and a hidden version to be skipped. The promise is each step once and in order.

**Cause.** The merge passed over versions that were gone. It also brings such a version or a withdrawal forward when two logs wait for each other.

**Fix.** See 1880. Taking the order between logs out of later changes was not tried: see [the design](../order-of-events.md).

**Cost.** None so far.

**Tests.** Those of 1880. No test shows a wrong order.
