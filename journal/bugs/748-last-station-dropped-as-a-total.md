# A table's last station is dropped as a row of totals

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A table's first column is the department, `Somme`, or the owner, `Total`, in every row. Its three stations lie within a few kilometres. The answer had two, and was not partial (K4, V7). The last release keeps the third under `Somme`, and drops it under `Total`. A last row that begins so and lacks its coordinates is dropped too, where any other is an error.

**Cause.** `read_stations` in `client/inputs/stations.py` takes the last row for a total if its first cell is such a word, and its place is within 0.051° of the others' mean or is unreadable. It does not look at the row's own name, or at that column's other cells.

**Fix.** A last row is no total if an earlier one begins with the same word. If it has other text too, it is refused.

**Cost.** A row of totals with a remark beside it must be deleted.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
