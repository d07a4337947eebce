# An event's result waits for a site that was left out

**Status:** fixed. It was never released: a fix for moved runs caused it.

**Found by:** a model testing the fixes to subscriptions.

**How it showed:** With Orca down, a subscriber to Lynx alone raised `Unavailable` at a step that had been withdrawn or had expired since its event was fetched. The test for this also found that a result silently lacked a parameter which had been moved meanwhile.

**Cause:** An empty result was asked for again at every site, in case the run had moved. One that was only short was believed.

**Fix:** An event says how many fields it has. If its result is short, the event is fetched again, by the subscription's own rules of which sites to wait for. It then says where its fields are now, or that they are gone.

**Cost:** One more poll and extraction for each such event. A result that combines fields cannot be counted, so it is doubted only if it is empty or lists fields as gone.

**Tests:** `tests/cluster/simulations/test_event_results.py`.
