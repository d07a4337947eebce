# The edge of a box is still taken for the station under other titles

**Status.** Fixed. The fix of [722](722-edge-of-a-box-taken-for-the-station.md) left it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Beside `site_lat` and `site_lon`, the columns `lat_s` and `lon_w` put Paris at 48.5°S, 2°W (V7). So did `lat (south)` and `lat_south_deg`. The release refuses such tables.

**Cause.** `_may_be_of_another_place` in `client/inputs/columns.py` passed over sides of one letter, sides in brackets, and sides with a unit.

**Fix.** No title that names the south or the west outranks another that names the coordinate, unless it explains a sign.

**Cost.** `Lon (°W)` beside `lon_rounded` is refused. `lat_south` still outranks a bare `y`, as in the release.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
