# Cells of some projections lay degrees off

**Status.** Fixed. Open: axes in km with a false origin in metres are refused.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** In files with only x and y, France's Lambert II lay 5 degrees off, an Austrian grid 18, and a system in feet 2.5. A false origin in km, as CF prescribes for axes in km, gave 84.

**Cause.** Points went to the projection's own angles, which may be grads or count from Paris or Ferro. Lengths were always taken as metres.

**Fix.** Points go to WGS 84, from the system's own unit. Without WKT or coordinates, axes with no units are refused, and so is a false origin beside axes in km.

**Cost.** A file with axes in km and a false origin in metres was read rightly, and is now refused. Nothing tells the two kinds apart.

**Tests.** `tests/cf/test_ingest.py`.
`test_axes_in_km_may_have_a_false_origin_in_metres` in `tests/cf/test_open_bugs_of_files.py` is expected to fail.
