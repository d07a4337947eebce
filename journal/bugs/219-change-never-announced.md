# A new step, a correction or a withdrawal is never announced

**Status:** fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** One order hid two variables, and only one's subscriber was told. A field that was saved again at a second site, after an expiry or after another variable was reinstated, was never told.

**Cause:** A change did not know its fields. A withdrawal took only the last hiding of its entry, a reinstatement stood for the whole stream, and an expired step for all of its stream's variables. The merge then took the new field for a copy of one that stood.

**Fix:** `catalog/simulations/altered.py` gives each change exactly the fields whose readability it altered. Saved steps have them from the tracks, which turned out to outlast expiry. Each site sends the history of its log by sets of variables, and `gateway/following/told.py` counts each field's holders: it is told with the first, and withdrawn with the last. An original that has expired covers its copies, but no new original.

What is left to choose is the order of one step's changes among the logs. An original waits for the withdrawal of what it replaces, a withdrawal for the copy that outlasts it, and a copy for its original. Five first tries lost a field in the model:

- Where such changes waited for each other in a ring, an original could go first, and pass for a copy. A withdrawal now goes first, and a holder that is about to lose a field covers nothing.
- An expired original covered a copy that was made after another copy's withdrawal had been told.
- An expired original was passed over although its own site had a live copy.
- A copy that seemed to have come after its original's withdrawal stood untold, and covered the next copy.
- A copy of a correction was heard before that correction, and covered it. A copy now covers no original, so the same bytes that are uploaded beside only a copy are announced again.

**Cost:** No stored format changes, and older positions resume. A look at several logs sends more: the history, what is live, and the variables' keys. Sites also go on sending what older gateways read. A subscriber of one log now reads that whole log too, if a change concerns part of a step. With no servers, merging a moved run of 3,000 steps took 0.73 s of CPU, against 0.30 s before, in one run each on a busy machine.

**Tests:** `tests/gateway/test_events_against_a_model.py` draws saves, copies, corrections, withdrawals, reinstatements and expiries at three sites, for live, lagging and late subscribers.
