# 2741. Clocks that were ahead keep orders from hiding fields

**Status.** Fixed.

**Found by.** Two models, testing the storage core and the operator's tools.

**How it showed.** A site's clocks were ahead while some job repeated a field, and were put right. Until they reached that time again, a withdrawal, correction or takeover there left every repeated field readable, though its receipt listed it.

**Cause.** The fix of [2656](2656-a-relearnt-order-undoes-a-later-upload.md) took each of the site's own orders for one that it might have lost, and compared its stamp with the time of that repeat.

**Fix.** Times count only for an order that is surely of a lost history. That is one of the site's own which another site tells it of, or one that saw an entry which the site has not passed. A closed site's account gives the entry at which it closed.

**Cost.** None. After both a restore and a jump of the clocks, a regained order can still spare too much. The field is then a rival, or can be withdrawn again.

**Tests.** `clocks_that_were_ahead_make_no_order_spare_a_field` in `tests/simulation/late_takeover_scenes.py`.
