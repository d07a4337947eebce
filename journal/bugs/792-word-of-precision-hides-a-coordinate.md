# A word of precision hides a station's coordinate

**Status.** Fixed. The fix of [722](722-edge-of-a-box-taken-for-the-station.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Tables with `acc_lat`, `std_lat` or `Latitude (precision 0.01)` were refused as having no header. Beside `y` and `x`, those were silently read in their place (V7). The release reads these titles.

**Cause.** `_PRECISION` in `client/inputs/columns.py` held abbreviations that have other meanings, and was sought in a title's remarks too.

**Fix.** Only unmistakable words count, and only before a bracket.

**Cost.** `lat_sd` beside `site_lat` or `y` is a rival, and the table is refused.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
