# The end of a reference time was passed over

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** `hours since 2000-01-01 12` counted from midnight, and so did `2000-01-01  06:00` with two spaces. `days since 01-02-2000` gave the year 1. xarray reads all three otherwise.

**Cause.** cftime's pattern matches the start of a date, and ignores the rest. xarray asks pandas first.

**Fix.** The whole reference must match, and cftime gets it spelt out. Anything else is refused.

**Cost.** None.

**Tests.** `tests/cf/test_meanings.py`.
