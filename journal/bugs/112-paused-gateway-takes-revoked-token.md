# A paused gateway accepted a revoked token

**Status.** Fixed.

**Found by.** A model testing access.

**How it showed.** Calls waited on a kept connection while the gateway was paused. When it resumed, a revoked reader got a private field, and a revoked admin got a new admin token.

**Cause.** Tokens were checked against the gateway's copy of the catalog, however old. The routes caught up afterwards, and did not check again.

**Fix.** Every call with a token first brings the catalog up to date, and is refused if it cannot. Status, metrics, the list of sites and `reload` wait for a second and then go on, since operators need them most at such times. A new token is handed over only if its admin is unrevoked after the token's own entry. Allowing a copy of up to a second's age was tried, and let a revoked token through at a sibling just after `revoke` had returned.

**Cost.** One more proof of freshness for each call: a look at one row with SQLite, and a round trip to the siblings with etcd. A gateway without a catalog no longer relays other sites' data.

**Tests.** `test_a_paused_gateway_refuses_a_token_that_was_revoked_meanwhile` in `tests/operations/test_out_of_step.py`.
