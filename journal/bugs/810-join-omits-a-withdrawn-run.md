# A join is called whole though one of its runs has been withdrawn or has expired

**Status.** Fixed. The fix of 741 had left it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** The first run of a join was wholly withdrawn. `date=all` gave the second alone, unmarked. So it did for the last run, and after an expiry. Without `join` those fields are listed (B5).

**Cause.** `unjoined` takes a run for stored if a site still knows its variables. In the joined series its steps lie before the first live one or after the last, where nothing is due.

**Fix.** What has gone from a joined run with no live step is due, unless another run delivers those times. So ERA5T may be withdrawn once ERA5 has its dates. See `with_gone_runs` in `query/completeness/halves.py`.

**Cost.** A join without dates is refused once one of its runs has wholly expired, until that run is taken out of the request.

**Tests.** `tests/query/test_joins.py`.
