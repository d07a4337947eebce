# 2035. Nearest valid fails at expiry

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** On a rolling window, `date=all` with `nearest: valid` is refused with "expired (since the snapshot)" whenever a step expires during the call: 8 refusals in 10 expiries, and none without `nearest`. The caller gave no snapshot.

**Cause.** `client/read/valid_cells.py`, `with_valid_cells` chains several requests by `as_of`, and nothing holds that snapshot between them.

**Fix.** The requests of one call share a name, and each takes over the snapshot that the first has noted. See [the decision](../one-call-keeps-its-snapshot.md).

**Cost.** While its steps are near their expiry, each request of such a call writes catalog entries, and their bytes stay a minute longer.

**Tests.** `valid_cells_are_found_though_a_step_expires_meanwhile` in `tests/simulation/one_call_scenes.py`.
