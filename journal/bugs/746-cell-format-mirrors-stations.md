# A cell format with a condition or a minus mirrors stations

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** A workbook has the longitudes -74.01 and 2.35. In the format `0.00"°E";-0.00"°E"`, New York was read at 74°E. In `[<0]0.00"°W";0.00"°E"`, which shows 74.01°W and 2.35°E, both stations changed sides (K4, V7). The last release reads both workbooks rightly.

**Cause.** `_shown` in `client/inputs/tables.py`, from the fix of [305](305-station-table-misread.md), assumes that a format's second section is for negative numbers and shows no minus. It ignores conditions such as `[<0]`, and a minus or brackets in that section.

**Fix.** None yet. Let a format turn a positive number only if it has one section, and never make a negative number positive.

**Tests.** `tests/client/test_misread_stations.py`, as an expected failure.
