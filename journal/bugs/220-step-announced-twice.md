# A step is announced twice

**Status:** fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** A step came again after another variable was reinstated, after part of a run was copied, after a reinstated run was moved, and after the source of a copy left the config.

**Cause:** A reinstatement stood for all of its stream's variables. Logs were grouped by their whole lists of default names, which differ after a partial copy. A reinstated copy passed for a new version.

**Fix:** The first and third follow from [219](219-change-never-announced.md). Logs that share any default name are now merged.

The merge also took a withdrawal that its site had not sent yet for one with no time, and so told two sites' versions in the wrong order. It now asks for it. And two copies could each wait for a later correction in the other's log, so a copy now waits first for the earliest log that may hold its original.

A subscriber that caught up on a field which several sites had corrected in turn could also get it twice, since a catalog kept the times of only 32 commits. From format 4 on, a run at several sites [keeps them all](718-new-version-overtakes-a-withdrawal.md).

Once the source's site had left, its copies looked new. Since [telling by identity](../telling-by-identity.md), a copy names its original's change, which a position still has. A cursor's part at that site would be gone, so each site passes its parts to the run's other sites every two heartbeats.

**Cost:** As for 219.

**Tests:** `tests/gateway/test_events_against_a_model.py`, `tests/cluster/simulations/test_events.py` and `tests/gateway/test_merging.py`. `tests/cluster/simulations/test_hearing_of_a_move.py` removes a real site.
