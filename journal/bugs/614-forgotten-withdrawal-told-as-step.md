# A forgotten stream's withdrawals are told as steps, or never

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A run has steps at two sites, and a cursor has heard them all. The first site's are withdrawn with `free`. They expire, and about 1,250 other streams expire after them, so the site forgets the stream. The cursor then resumes. By selector it gets nothing. By name it gets one event of the kind `step` for each withdrawal, with no date. A new subscriber by name also gets a forgotten middle of a run before its first step.

The promise: a hidden step gives the event `withdrawn`, also to a late subscriber.

**Cause:** `read` in `catalog/simulations/changes.py` makes every change of a forgotten stream a `step` with no moment. A selector no longer finds the log, since its variables are forgotten too.

**Fix:** A stream with hidden fields is not forgotten while its simulation has live steps at any site, or while a cursor in it has changes left to hear. A site cannot know of subscribers that keep their own positions. For them, a site keeps the number of a run's last forgotten withdrawal, in 16 bytes. An earlier position is refused with one to go on from, and a new subscriber starts after it. Calling undated changes `withdrawn` was dropped: the key would name the whole run. Keeping every such stream for good would keep the variables of every run that was ever moved or restarted.

**Cost:** As for [610](610-forgotten-original-copy-announced-again.md). An abandoned cursor keeps such streams until it is deleted.

**Tests:** `tests/cluster/simulations/test_forgotten_runs.py`.
