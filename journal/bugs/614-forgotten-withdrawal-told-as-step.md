# A forgotten stream's withdrawals are told as steps, or never

**Status:** open.

**Found by:** a model testing the storage core.

**How it showed:** A run has steps at two sites, and a cursor has heard them all. The first site's are withdrawn with `free`. They expire, and about 1,250 other streams expire after them, so the site forgets the stream. The cursor then resumes. By selector it gets nothing. By name it gets one event of the kind `step` for each withdrawal, with no date. A new subscriber by name also gets a forgotten middle of a run before its first step.

The promise: a hidden step gives the event `withdrawn`, also to a late subscriber.

**Cause:** `read` in `catalog/simulations/changes.py` makes every change of a forgotten stream a `step` with no moment. A selector no longer finds the log, since its variables are forgotten too.

**Fix:** none yet. Keep the kinds, which a simulation's log has. If a position has unheard changes that are forgotten, tell the subscriber so, by an event or by `Conflict`.

**Tests:** `tests/cluster/simulations/test_forgotten_runs.py::test_a_late_subscriber_hears_that_its_steps_were_withdrawn`.
