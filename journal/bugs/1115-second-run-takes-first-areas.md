# A run got another run's cell areas

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** Two files had the same coordinates, and masked different cells in their areas. Statistics of the second used the areas of the first.

**Cause.** A list of cells was named by its coordinates alone, and a site keeps the first grid file of each name.

**Fix.** Areas that come with the data count for the name.

**Cost.** Runs that take their areas from `--grid` still share one file. Another gets `Conflict`.

**Tests.** `tests/cf/test_ingest.py`.
