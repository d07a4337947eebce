# 2001. Withdrawal of resent step never told

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** While one site is down, a job sends its last step again to another site. Later, with every site up, the step is withdrawn. A waiting subscriber never hears of the withdrawal, and its position passes it for good.

**Cause.** The two uploads are two versions with equal bytes. If the subscriber looks when only one site has applied the order, `Versions._held` in `gateway/following/versions.py` still counts the other site's version, so `is_news` passes over the first withdrawal. At the second, `_held` counts that version as already hidden by the order that was heard, so it is no news either. `changes` in `gateway/following/merging.py` does not wait, since `meets_another_site` sees only copies and other bytes.

**Fix.** An order for a version that several logs have waits until those sites have exchanged their records. Waiting for every field that two logs have also held back rivals, which need no wait.

**Cost.** One exchange of records before such an event.

**Tests.** `test_the_withdrawal_of_a_resent_step_is_told` in `tests/cluster/simulations/test_events_across_sites.py`.
