# Brackets in a cell's format hide its side or its sign

**Status.** Fixed. The fix of [746](746-cell-format-mirrors-stations.md) caused the first two cases, and left the third.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The number 74 shows as 74°W in `[$-409]0.00"°W"` and in `[>=0]0.00"°W";0.00"°E"`, and was read as 74°E. In `0.00"°E";[Red]0.00"°E"`, or with a typographic minus, -30 was read as 30°E, where the release is right (V7).

**Cause.** `_side_shown` in `client/inputs/tables.py` took a locale's hyphen for a minus, gave up at every condition, and knew only the ASCII minus.

**Fix.** Locales and colours are set aside, and a condition on 0 chooses the section. If both sections show one side, the number's sign counts.

**Cost.** Under a condition on another number, the sign still counts.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
