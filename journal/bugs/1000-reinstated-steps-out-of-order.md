# Steps that one call reinstates at two sites come out of order

**Status.** Fixed.

**Found by.** [The reference model](../reference-model.md), with seed 63273.

**How it showed.** One call reinstated day 1 at Orca and day 2 at Lynx. Orca had saved day 3 just before. A subscriber that had yet to hear of day 3 got days 2, 3 and 1.

**Cause.** The merge compared only the next change of each log. Day 2 is earlier than day 3, so it went first, and day 1 was out of sight behind day 3.

**Fix.** A reinstated step waits while another log has an earlier step of the same call that is unheard. The call is known by its order's stamp, which is the same at every site, so no clock decides.
Ordering reinstatements by the sites' clocks would also have mended this history, but not with Orca's clock ahead.

**Cost.** Each reinstated step is compared with the other logs' reinstatements, in arrays.

**Tests.** `test_a_reinstatement_comes_in_order_though_a_site_has_an_unheard_step_before_it` in `tests/gateway/test_merging.py`.
