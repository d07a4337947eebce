# 305. A station table is read at the wrong place

**Status:** fixed, as far as a table can show its mistake.

**Found by** a model that tried inputs of the kinds that users report.

**How it showed.** Lima came out in India under `Longitude (W negative)`. Columns of hemispheres or minutes, a row of units, a cell's format and `Ouest` were ignored. `long_term_value` was taken for a longitude, radians for degrees, and a row of totals for a station.

**Cause.** Any s or w in a title negated its column, the first kind of title that fitted won, and nothing else in the table was looked at.

**Fix.** `client/inputs/columns.py` reads a title together with its unit. It applies a direction only where that is plain, and refuses rival columns, other units, and minutes or hemispheres in columns of their own.
A last row is a total only if its numbers agree with its name.

Two slips cannot be seen: swapped columns whose values all stay within 90, and decimal commas between commas that leave a row exactly as wide as its header. Each is also a sound table of other places.

**Cost.** Some tables that were read rightly by luck are now refused, such as one with `y`, `x`, `lat_nearest` and `lon_nearest`.

**Tests.** `tests/client/test_features.py` and `test_portfolios.py`.
