# After a move or a copy, readable steps are called expired or withdrawn

**Status:** fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** After the manual's move, a late subscriber got every step as `expired`, with no result. Once the source had freed a run with a sparse variable, readable steps were announced as withdrawn.

**Cause:** `expired`, `site` and the result all came from the log that was being told, and an expired step counted as having every variable of its stream.

**Fix:** Each site says which fields it can read now, and the event names a site that can. Another site's field does not count if it may be a later version, which is told in its turn. If the named site has nothing by the time that the result is read, every site is asked. At first a site said this only if it knew of another site with the run, but the first site of a plain run never hears of the second. See also [219](219-change-never-announced.md).

**Cost:** One more extraction for an event whose fields went while it waited.

**Tests:** `tests/gateway/test_events_against_a_model.py` and `tests/cluster/simulations/test_events.py`.
