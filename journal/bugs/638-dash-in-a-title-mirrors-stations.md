# 638. A dash in a column's title mirrors every station

**Status:** fixed. The fix of 305 caused most of it, which was never released.

**Found by** a model that compared the tables read before and after that fix.

**How it showed.** Under `Latitude - degrees north` and `Longitude - degrees east`, or `Lat [deg N] - WGS84`, every sign was flipped with no notice, so Lima was read in India (K4, V7). `Longitude - W` counted eastwards. `Latitude (+/- N)` and `Latitud (sur negativo)` were mirrored too, and so were `S(-)`, `S<0` and `Lon w/ sign`, as in the release.

**Cause.** Any hyphen beside a word was read as "negative", as in `Lat (-S)`.

**Fix.** A hyphen between words and before a space, or after a closing bracket, is a dash. A hyphen alone never makes north or east negative: `Latitude -N` is refused, and so are negative numbers under `Lon (deg - W)`. `+/-` says nothing, and `(-)` and `<0` say negative. That left `Lat (non-negative N)` mirrored, since more words can always be found. So a title that states a sign, or names the south or the west, is now refused unless every word after the coordinate's name is known.

**Cost.** `Latitude -N` and `Latitude North-` were read as northwards, and are now refused. So is a title such as `Longitude West of the station`.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_column_titles.py`.
