# A rival that is gone may never be announced

**Status.** Fixed, but for a version that a higher attempt hid after the subscriber had heard the one that stays. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** The reference model, once it demanded exact events for keys that both sides of a cut had changed. Until then it only counted them.

**How it showed.** Two sites save different bytes for a key while they are cut off from each other. One version is then hidden by a restart, or expires. A subscriber that had not yet reached it gets events for only one of the two. The version that stays is always announced, and last.

**Cause.** The merge passed over any version that was gone if the subscriber had another. It also took versions that one restart had hidden for one, since nobody may have compared them.

**Fix.** Each version is announced. Those that one call hid are equal only if their steps' checksums are, and share one withdrawal if the subscriber has both. No withdrawal follows an expired rival, so its event leads to the version that stays.
Telling a lower attempt's version after the higher one's was tried too. The subscriber then had to drop a sound step and process it again, which broke `test_of_jobs_side_by_side_each_step_is_told_once_and_withdrawn_before_its_winner` for 14 of its 140 cases. So that version is still passed over.

**Cost.** One more round trip for a poll that meets a field which two sites have saved.

**Tests.** `test_a_subscriber_hears_of_a_rival_that_is_gone` in `tests/simulations/test_histories_with_faults.py`, and `tests/simulation/event_scenes.py`. `test_a_lower_attempt_is_told_to_one_who_has_the_higher` in `tests/gateway/test_merging.py` is expected to fail.
