# 2079. Line above table says west

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Under the line "Longitudes in degrees west", New York and Chicago are read at 70°E and 90°E, with no warning.

**Cause.** `read_stations` in `client/inputs/stations.py` checks the lines above the header only for stations.

**Fix.** A line above the header that joins south or west with a coordinate, degrees or the word positive is refused, unless the title, the cells or the caller settle the way.

**Cost.** Only English lines are understood.

**Tests.** `tests/client/test_column_titles.py`.
