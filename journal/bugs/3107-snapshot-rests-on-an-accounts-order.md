# 3107. A snapshot rests on an order that only an account had

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** A field was being withdrawn while another site was in maintenance. An answer listed it as withdrawn. After the maintenance, the same request with that answer's snapshot delivered it.

**Cause.** Only the closed site's account had the order yet, and the field's site was read again with it. The snapshot named the closed site's mark from when it closed, at which it had no such order.

**Fix.** An account that still has its site's mark gives other results no orders, since they have changed nothing in it. One that they have changed has no mark, as before.

**Cost.** None.

**Tests.** `a_snapshot_rests_on_no_order_that_only_an_account_had` in `tests/simulation/account_scenes.py`.
