# 2036. Cropped grib fails at expiry

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** The same happens to GRIB with an `area` or a `grid`, from Polytope or `/v1/download?format=grib`: 409 for 6 of 10 expiries, and never without the `area`.

**Cause.** `frontends/polytope/regridding.py`, `_from_cells` fetches the headers in a second request by `as_of`, after the values' snapshot has been let go.

**Fix.** The requests of one call share a name, and each takes over the snapshot that the first has noted. See [the decision](../one-call-keeps-its-snapshot.md).

**Cost.** While its steps are near their expiry, each request of such a call writes catalog entries, and their bytes stay a minute longer.

**Tests.** `test_grib_is_cropped_while_steps_expire` in `tests/cluster/failures/test_one_snapshot_a_call.py`.
