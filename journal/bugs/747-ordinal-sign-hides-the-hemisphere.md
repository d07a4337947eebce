# A hemisphere after the sign º is ignored

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Spanish and Portuguese keyboards have º, which people type for °. Under `Lat (ºS),Lon (ºW)`, Santiago at 33.4 and 70.6 was read at 33.4°N 70.6°E, with no warning. With ° it is right, and cells may have either (K4, V7). `LON_DEGW`, `lat(s)` and the cell format `0.00"ºW"` are ignored too. The other way round, the latitude `48d51m36s` is read as south. The release does the same.

**Cause.** `words_of` in `geometry/parsing/names.py` decomposes º into the letter o, so `ºW` is the unknown word `ow`. Only cells go through `_TYPOGRAPHY` in `client/inputs/angles.py`, which also takes the s of seconds for a side.

**Fix.** Titles, units and formats take º for °, and `DEGW` for a unit and a side. A small s after minutes and seconds is no side. `lat(s)` is refused, since it may be a plural.

**Cost.** None.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
