# 2008. Cursor lost with removed site

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx is switched off just after three `ack` calls return, and is removed. The cursor brings all three steps again. The manual allows it.

**Cause.** `_save` in `gateway/following/cursors.py` returns before `pass_on` has given the move to the run's other sites, which it does every two heartbeats.

**Fix.** A move goes to the run's other sites before `ack` returns. If the cursor's site cannot reach one, the subscriber's gateway tries, and `ack` waits for it unless the selector leaves it out. The account of a site in maintenance takes the move.
A first fix gave a silent site the move later, so steps still came again if the cursor's site was lost behind a cut.

**Cost.** An `ack` in a run at several sites takes one more round trip and commit. While one of those sites is silent, a consumer cannot work through events that it has already fetched.

**Tests.** `test_a_cursor_outlives_a_removed_site` in `tests/cluster/simulations/test_events_after_a_loss.py`, and the scenes of cursors in `tests/simulation/event_scenes.py`.
