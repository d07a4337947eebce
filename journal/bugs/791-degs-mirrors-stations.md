# The plural `degs` mirrors stations

**Status.** Fixed. The fix of [747](747-ordinal-sign-hides-the-hemisphere.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Under `Lat (degs S),Lon (degs W)`, a station at 33.4 was read in the north. Under `Lat (degs),Lon` it was read in the south (V7). The release reads both rightly.

**Cause.** `_with_degrees_apart` in `client/inputs/columns.py` took every `degs` for `deg S`. Where both titles had it, the S counted as a shared word, and so did a real S beside it.

**Fix.** `DEGS` is a unit and a side only beside a title such as `LON_DEGW`. Otherwise it is a plural.

**Cost.** `LAT_DEGS` beside a plain `LON` counts northwards, as in the release.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
