# A cell format with a condition or a minus mirrors stations

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A workbook has the longitudes -74.01 and 2.35. In the format `0.00"°E";-0.00"°E"`, New York was read at 74°E. In `[<0]0.00"°W";0.00"°E"`, which shows 74.01°W and 2.35°E, both stations changed sides (K4, V7). The last release reads both workbooks rightly.

**Cause.** `_shown` in `client/inputs/tables.py`, from the fix of [305](305-station-table-misread.md), assumes that a format's second section is for negative numbers and shows no minus. It ignores conditions such as `[<0]`, and a minus or brackets in that section.

**Fix.** A format gives a side only if it has no condition, and the number's own section shows no minus or bracket.

**Cost.** Under a format with conditions, the number's own sign counts.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
