# 2008. Cursor lost with removed site

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx is switched off just after three `ack` calls return, and is removed. The cursor brings all three steps again. The manual allows it.

**Cause.** `_save` in `gateway/following/cursors.py` returns before `pass_on` has given the move to the run's other sites, which it does every two heartbeats.

**Fix.** A move goes to the run's other sites before `ack` returns. One that does not answer gets it later.

**Cost.** An `ack` in a run at several sites takes one more round trip and commit, and waits up to 3 s for a stalled site.

**Tests.** `test_a_cursor_outlives_a_removed_site` in `tests/cluster/simulations/test_events_after_a_loss.py`.
