# 639. Sound titles of a station table are refused

**Status:** fixed. The fix of 305 caused it.

**Found by** a model that compared the tables read before and after that fix.

**How it showed.** Tables that had been read rightly were refused (K4): `Y_LAT` with `X_LONG`, `östl. Länge`, `Länge (°O)`, `Lat (N+ S-)`, `M_LAT` with `M_LON`, and `Lat` with `Station Long`.

**Cause.** A title with `long` or `Länge` may have only words that the latitude's has too. An O may be Ost or ouest, and an M may be minutes. Two signs in one clause were not paired with their sides.

**Fix.** Signs and sides pair up in order, an `x` goes with any latitude, the German abbreviations are sides, and an O in a German title is east. An M that begins both titles is a prefix, and `Station` goes with any latitude.

**Cost.** None. A column of only N and S, or E and W, beside a coordinate is also still refused, on purpose, though it may be a wind or a region.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_column_titles.py`.
