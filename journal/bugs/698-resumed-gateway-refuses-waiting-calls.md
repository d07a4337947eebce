# A gateway that resumed refused the calls that had waited for it

**Status.** Fixed. The fix of [a catalog that goes back in time](128-catalog-set-back-under-a-running-gateway.md) caused it.

**Found by.** The simulator.

**How it showed.** An upload waited 5 s at a paused gateway, and got `Unavailable` the moment that it resumed, at a site with no other fault.

**Cause.** After a pause a gateway compares its catalog with the nodes, which takes one round trip. Calls that came meanwhile were refused at once, as they are at a gateway that has never read its catalog.

**Fix.** They wait for the comparison. Once a read of the catalog has timed out, calls are refused at once again.

**Cost.** Where the comparison cannot end, the first calls wait for `site_deadline` before they are refused.

**Tests.** `test_calls_that_waited_at_a_paused_gateway_wait_until_it_has_caught_up` in `tests/operations/test_out_of_step.py`.
