# 2042. Json turns infinity into null

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A stored infinity, which Python, CSV, NetCDF and Parquet give back, is `null` in JSON and CoverageJSON, just as a missing cell is. The status is 200, and nothing marks it.

**Cause.** `client/export/lazy_json.py`, `_dumps` leaves floats to orjson, which writes `null` for all that are not finite.

**Fix.** JSON has no infinity, so an answer that holds one is refused in every JSON format, and the error names the formats that keep it. `1e999` was rejected, since strict parsers refuse the whole document.

**Cost.** The values are read once more before JSON is written.

**Tests.** `test_json_does_not_give_infinity_as_missing` in `tests/client/test_every_format_agrees.py`.
