# A subscription fails if its feature has levels

**Status:** fixed. It was never released: the fix of 221 caused it.

**Found by:** a model testing the fixes to subscriptions.

**How it showed:** A profile with a `range`, a box through levels or a trajectory got "levelist is given both in the request and in the feature".

**Cause:** The request for an event's result left `levelist` free, or named the event's own levels.

**Fix:** A key that the feature gives is left out of the request, which asks every site that has the run. An event with none of the feature's levels has no result, and is not called expired. A feature that spans times, or repeats a key of the selector, is refused before the first event.

**Cost:** The correction of one level brings the whole profile again.

**Tests:** `tests/cluster/simulations/test_event_results.py`.
