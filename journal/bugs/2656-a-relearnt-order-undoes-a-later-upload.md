# 2656. A relearnt order undoes a later upload

**Status.** Fixed.

**Found by.** A model testing the fix of 2651.

**How it showed.** After a restore, a takeover sent some fields unchanged. The site then regained an older withdrawal or takeover of its own, which hid them.

**Cause.** A withdrawal spares what was repeated after the entry at which it was called, but that number was of the lost history. A takeover's order spared nothing.

**Fix.** The catalog notes the time of each era's first repeat. An order that the site has regained spares all that was repeated from the first such time after it. Refusing takeovers after every restart, until all sites have answered, would have stopped jobs for a fault that is nearly never there. At first this held for all the site's own orders, which caused [2741](2741-clocks-that-were-ahead-disarm-orders.md).

**Cost.** A row for each era. For an order that another site took, see [2657](2657-another-sites-lost-withdrawal.md).

**Tests.** `test_an_order_that_is_relearnt_spares_what_a_takeover_has_sent_again` in `tests/cluster/failures/test_relearning.py`.
