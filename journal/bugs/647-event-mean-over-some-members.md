# An event's ensemble mean is over some members, and not marked

**Status:** fixed.

**Found by:** a model testing the fixes to subscriptions.

**How it showed:** With `number=1/2/3` and `reduce="ensemble-mean"`, members that came in separate uploads or at two sites each gave a mean of their own, with `partial` false. A wind speed likewise had only the corrected component to go by.

**Cause:** The result was asked for by the event's key and site, which name only the fields of that change.

**Fix:** The keys over which `reduce` goes take the selector's values, or `all`, and the request asks every site that has the run. So the result is what `extract` gives for the step, and is judged alike.

**Cost:** Each member's event reads all the members that are there. With `number=all`, the result's `inferred` names `number`, unless the run has declared its members. It is then `partial` until all have come.

**Tests:** `tests/cluster/simulations/test_event_results.py`.
