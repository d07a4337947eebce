# 1952. A late subscriber may miss versions, or hear them out of order

**Status.** Fixed for versions that were skipped, but for the case of [1880](1880-a-gone-rival-is-never-announced.md). A withdrawal or a version that is gone may still come before its turn, since [no order fits](../what-sites-cannot-know.md#the-order-of-events) some histories.

**Found by.** A model that compared the manual with the promises.

**How it showed.** The manual allows withdrawals and expired versions to come out of order, and a hidden version to be skipped. The promise is each step once and in order.

**Cause.** The merge passed over versions that were gone. It also brings such a version or a withdrawal forward when two logs wait for each other.

**Fix.** See 1880. Taking the order between logs out of later changes was not tried: see [the design](../order-of-events.md).
In 2,500 short random histories without a cut, each site's changes reached a late subscriber in the order in which a live one had them. With cuts, 9 of 2,500 had a step out of its site's order. In the shortest, Orca saves day 2 and then a rival of Lynx's day 1, and withdraws that. Lynx's day 1 must come before day 2, and after the rival unless it is to be told twice. So the rival passes day 2.

**Cost.** None so far.

**Tests.** Those of 1880. `test_a_withdrawn_rival_keeps_its_turn_among_its_sites_steps` in `tests/gateway/test_merging.py` is expected to fail.
