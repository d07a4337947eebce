# After clocks were ahead, a subject's next revocation may never reach a site that was cut off

**Status.** Fixed. It is a leak.

**Found by.** A model testing the operator's tools.

**How it showed.** A site that is cut off accepts a revoked token only until its link returns. A lake had 60 revocations. One more subject was revoked while Kestrel's clocks were ahead, by 30 days in one run and ten minutes in another. With the clocks right again, the subject got a new token, which was revoked while Orca was cut off. Thirty seconds after the link returned, Orca still gave that token a project's private field. Without the jump it refused the token. The window lasts until the true time passes that of the first revocation.

**Cause.** A revocation that follows one dated in the future gets the next float after it, so it differs by under a microsecond. Sites compare their revocations by `Access.fingerprint` in `gateway/operations/access.py`, which is their number and their sum. The sum rounds that step away, so both sites seem to agree, and `spread_revocations` sends nothing until some other entry changes.

**Fix.** Sites compare a hash of the names and exact times.

**Cost.** During a rolling upgrade, sites of two releases never seem to agree, and send each other their revocations every second heartbeat.

**Tests.** `test_a_site_hears_of_a_second_revocation_when_its_link_returns` in `tests/operations/test_tokens_across_sites.py`. Without the fix it passes by chance when the sum rounds upwards.
