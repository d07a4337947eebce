# A copy is announced again once its original is forgotten

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A run is copied to a second site for a year, as the manual shows, and a cursor has heard all its steps. The original expires, and about 1,250 other streams expire after it, so the first site forgets it. The cursor or position then gets every step again, as `step`, by name or by selector. A move does the same. No fault is needed.

The promise: each step once, and a copy is not announced.

**Cause:** `merge` in `gateway/following/merging.py` passes over a copy because the original's log says that the step was told. A subscriber that hears the original first and stops there never moves its bookmark in the copy's log, since `ack()` takes the event's position. Once the stream is forgotten, its changes have no moments, and a selector no longer finds its log. So the copy looks new.

**Fix:** A site forgets no stream of a simulation that another site has live steps of. It goes by the summaries, and forgets nothing until it has heard from every site. Moving the bookmark in the copy's log cannot help, since the copy may be made after the subscriber's last event.

**Cost:** Such streams stay in memory for as long as their copies live, and their keys read as `expired`, not `absent`.

**Tests:** `tests/cluster/simulations/test_forgotten_runs.py::test_a_copy_is_not_announced_long_after_its_original_expired`.
