# Cells of some projections lay degrees off

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** In files with only x and y, France's Lambert II lay 5 degrees off, an Austrian grid 18, and a system in feet 2.5. A false origin in km, as CF prescribes for axes in km, gave 84.

**Cause.** Points went to the projection's own angles, which may be grads or count from Paris or Ferro. Lengths were always taken as metres.

**Fix.** Points go to WGS 84, from the system's own unit. Without WKT or coordinates, axes with no units are refused, and so is a false origin beside axes in km.

**Cost.** Beside axes in km, a false origin of 100,000 or more is in metres, since as km it would lie far off the Earth. A smaller one may be in either, and is refused.

**Tests.** `tests/cf/test_ingest.py`, and `test_axes_in_km_may_have_a_false_origin_in_metres` in `tests/cf/test_ordinary_files.py`.
