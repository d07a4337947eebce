# 2852. A NetCDF answer on a full disk gets the wrong error

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** With the gateway's disk full, a request for NetCDF got 400 with a path of the server, or 500. Other formats get 507.

**Cause.** The NetCDF library does not pass on the system's error number.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** The NetCDF case of `tests/frontends/test_full_gateway.py` is expected to fail. It is skipped where the user cannot mount a small disk.
