# The gateways of a removed site go on serving, and never hear of a revocation

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that a revocation stops new calls at once, and that a gateway which has been removed answers 503. Orca was taken out of `hosts.yaml` and deployed, which stops no unit. A member's token was then revoked, and `revoke` named no site that it had missed. Orca's gateway stayed healthy, and gave that token a private run that Kestrel saved afterwards. It also acknowledged an upload that the rest of the lake does not know of. A client that has the old list of sites needs to do nothing special for this. The last release did the same.

**Cause.** `Editions` in `membership/editions.py` asks only whether another config has a higher revision for the gateway's own site, or a further site. A config that lacks the site has neither. The remaining sites still answer the removed gateway, since its keys come from the lake's secret, but they send revocations only to the sites in their config.

**Fix.** A config also counts as later if it lacks the gateway's site, and has a higher revision for any other. The gateway then answers 503, and says that its site has been removed.

**Cost.** None. The gateway learns it from another site's next heartbeat. One that is cut off from all of them cannot, and one of an earlier release does not, so a removed site's units should still be stopped.

**Tests.** `test_the_gateway_of_a_removed_site_refuses_a_revoked_token` in `tests/operations/test_missed_deploys.py`.
