# After a finished upgrade, an upload is refused while another site is down

**Status.** Fixed. The fix of [634](634-claim-hides-at-an-older-site.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** Two sites were upgraded in turn, and nothing was uploaded. Later the second was
stopped. At the first, an upload that named no attempt, for a run in attempt 1, got 503 with "the
lake is being upgraded". The promise: a site that is cut off keeps ingesting (C3).

**Cause.** A site learnt another's format only when it asked about new steps. An idle site so took
the other for older for good.

**Fix.** While a site counts as older, the search for rivals asks it in every round.

**Cost.** One small call every two heartbeats to each site that is not yet upgraded.

**Tests.** `test_an_idle_site_learns_that_another_has_been_upgraded` in
`tests/simulations/test_claims_in_an_upgrade.py`.
