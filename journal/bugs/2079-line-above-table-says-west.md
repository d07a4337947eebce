# 2079. Line above table says west

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Under the line "Longitudes in degrees west", New York and Chicago are read at 70°E and 90°E, with no warning.

**Cause.** By reading: `read_stations` in `client/inputs/stations.py` checks the lines above the header only for stations.

**Fix.** None has been tried.

**Tests.** `test_a_line_above_a_table_may_say_west` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
