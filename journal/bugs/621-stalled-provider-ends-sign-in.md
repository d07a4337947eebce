# A provider that stalls for over 10 s during a renewal ends the sign-in

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** Glewlwyd, with refresh tokens that work once, is paused for 13 s of a token's 40, while a command begins to renew. After it resumes, every renewal is refused with status 400, until `cubelake login`. A pause of 5 s does no harm.
The user is signed out for good by a short stall, and running jobs and subscribers end at their token's expiry. No data is wrong.
docs/sign-in.md says that later commands renew a sign-in, and that an outage of half a token's life is ridden out.

**Cause:** `_post` (`client/net/login.py`) gave up after `PROVIDER_WAIT`, 10 s. The provider later takes the request from its queue and spends the refresh token, and nobody reads the new one.

**Fix:** once it is connected, a renewal waits for its answer for as long as the token lasts, but at least one minute and at most five. Other commands go on with the old token meanwhile. Handing the wait to a detached process was rejected, since a program that embeds Python may have no interpreter to start. An answer that is truly lost cannot be recovered, and the manual says so.

**Cost:** the one command that renews exits only when that wait is over.

**Tests:** `tests/security/test_stalled_provider.py`.
