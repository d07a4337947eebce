# No withdrawal comes before a replacement that was sent behind a cut

**Status.** Fixed.

**Found by.** A model reading the changes to fault tests, one of which had stopped waiting for the event.

**How it showed.** Lynx saved other bytes for a field while Orca was cut off. After the link was back,
Orca's were replaced or withdrawn. A subscriber got a backfill, but no `withdrawn`. The promise: a
withdrawal comes before the step that replaces it.

**Cause.** A field was withdrawn only with its last holder, and Lynx counted as one.

**Fix.** If the bytes that remain may be others, the field is withdrawn and then announced again.

**Cost.** The two events share a `sequence`.

**Tests.** `tests/cluster/simulations/test_changes_behind_a_cut.py`, which waits for the event again,
and `tests/gateway/test_merging.py`.
