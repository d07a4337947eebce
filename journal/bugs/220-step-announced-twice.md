# A step is announced twice

**Status:** partly fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** A step came again after another variable was reinstated, after part of a run was copied, after a reinstated run was moved, and after the source of a copy left the config.

**Cause:** A reinstatement stood for all of its stream's variables. Logs were grouped by their whole lists of default names, which differ after a partial copy. A reinstated copy passed for a new version.

**Fix:** The first and third follow from [219](219-change-never-announced.md). Logs that share any default name are now merged.

The merge also took a withdrawal that its site had not sent yet for one with no time, and so told two sites' versions in the wrong order. It now asks for it. And two copies could each wait for a later correction in the other's log, so a copy now waits first for the earliest log that may hold its original.

Two cases stay open. Both repeat a field, and neither skips one.

- A position says how much of each log was heard, and not which steps. Once the source's site has left, its copies look new. The position would have to list the steps.
- A catalog does not say which version a copy is of, and keeps the times of only its last 32 commits. A subscriber that catches up on a field which several sites have corrected in turn may get it twice. That is 2 of 2,500 histories of the model with only two times kept, and none of 4,000 with 32. With clocks that are a fifth of the time between changes apart, it was 1 of 1,000. Keeping every time would have each commit copy 17 bytes for each earlier one. A subscriber that keeps up never did.

**Cost:** As for 219.

**Tests:** `tests/gateway/test_events_against_a_model.py`, `tests/cluster/simulations/test_events.py` and `tests/gateway/test_merging.py`. Each open case has a test that is expected to fail.
