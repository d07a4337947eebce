# A rival that is gone may never be announced

**Status.** Open.

**Found by.** The reference model, once it demanded exact events for keys that both sides of a cut had changed. Until then it only counted them.

**How it showed.** Two sites save different bytes for a key while they are cut off from each other. One version is then hidden by a restart, or expires. A subscriber that had not yet reached it gets events for only one of the two. The version that stays is always announced, and last.

**Cause.** Not traced in the source. The events are those of a single version, so the subscription seems to take a rival whose bytes it can no longer read for a copy.

**Fix.** None yet. The model lets a subscriber miss such a rival, together with its withdrawal, unless the history has the call `every-event`.

**Cost.** None.

**Tests.** `test_a_subscriber_hears_of_a_rival_that_is_gone` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
