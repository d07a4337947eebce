# 2042. Json turns infinity into null

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A stored infinity, which Python, CSV, NetCDF and Parquet give back, is `null` in JSON and CoverageJSON, just as a missing cell is. The status is 200, and nothing marks it.

**Cause.** By reading: `client/export/lazy_json.py`, `_dumps` leaves floats to orjson, which writes `null` for all that are not finite.

**Fix.** None has been tried.

**Tests.** `test_json_does_not_give_infinity_as_missing` in `tests/client/test_every_format_agrees.py` is expected to fail.
