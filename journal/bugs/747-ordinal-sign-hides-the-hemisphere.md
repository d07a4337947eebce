# A hemisphere after the sign º is ignored

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** Spanish and Portuguese keyboards have º, which people type for °. Under `Lat (ºS),Lon (ºW)`, Santiago at 33.4 and 70.6 was read at 33.4°N 70.6°E, with no warning. With ° it is right, and cells may have either (K4, V7). `LON_DEGW`, `lat(s)` and the cell format `0.00"ºW"` are ignored too. The other way round, the latitude `48d51m36s` is read as south. The release does the same.

**Cause.** `words_of` in `geometry/parsing/names.py` decomposes º into the letter o, so `ºW` is the unknown word `ow`. Only cells go through `_TYPOGRAPHY` in `client/inputs/angles.py`, which also takes the s of seconds for a side.

**Fix.** None yet. Translate titles, units and formats as cells are. Refuse a closing `s` after `d` and `m`.

**Tests.** `tests/client/test_misread_stations.py`, as an expected failure.
