# 2035. Nearest valid fails at expiry

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** On a rolling window, `date=all` with `nearest: valid` is refused with "expired (since the snapshot)" whenever a step expires during the call: 8 refusals in 10 expiries, and none without `nearest`. The caller gave no snapshot.

**Cause.** By reading: `client/read/valid_cells.py`, `with_valid_cells` chains several requests by `as_of`, and nothing holds that snapshot between them.

**Fix.** None has been tried.

**Tests.** `test_valid_cells_are_found_while_steps_expire` in `tests/cluster/failures/test_one_snapshot_a_call.py` is expected to fail.
