# 3102. A cursor starts again when a site is left out

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** A consumer left a dead site out of its selector, as the manual advises, and got 14 events for 7 steps.

**Cause.** A cursor's stored name had a hash of the whole selector, `site` included.

**Fix.** The hash leaves `site` out. A call that leaves a site out takes the cursor's part in that site's log from the sites that keep it, as it did for a site that had been removed, so copies are no news. A cursor that was stored under the old hash is read too, by a call with the same `site`.

**Cost.** Two consumers with one name, whose selectors differ only in `site`, now share a cursor. Deleting one needs every site that may hold the run.

**Tests.** `test_a_cursor_keeps_its_place_whichever_sites_a_call_leaves_out` and the test after it, in `tests/cluster/simulations/test_cursors.py`.
