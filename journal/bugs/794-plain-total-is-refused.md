# A plain row of totals is refused

**Status.** Fixed. The fix of [748](748-last-station-dropped-as-a-total.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** The manual says that a closing total is skipped. But `Total,NA,NA,3`, as R writes it, was refused. So were totals with `3e+05`, with `44.1N`, or with an uncalculated formula. The release skips them.

**Cause.** `_is_no_total` in `client/inputs/stations.py` took every cell with a letter for a station's name.

**Fix.** Numbers, marks for a missing value, and uncalculated formulas are no names.

**Cost.** A last station whose name begins with a digit is again judged by its place alone.

**Since then.** [A short list of titles](../station-tables.md) has replaced this fix and its cost. What is not on it is refused, or named by the caller.

**Tests.** `tests/client/test_misread_stations.py`.
