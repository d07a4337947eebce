# A variable's first units labelled all its fields

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** `tas` was saved in K, and its later days in degC. They came back as one series in K. So did a correction, a second site's part and a joined scenario. Maxima came back as means, and `model-mean` averaged K with degC.

**Cause.** GRIB's `param` fixes the units, so the catalog describes a variable once and nothing compared descriptions. A CF name fixes nothing.

**Fix.** An upload with other units or another method gets `Conflict`. The judge refuses one series of two kinds, and the planner one statistic. A variable that was never saved, as after a dry run, is described anew under a new number.

**Cost.** Units are the same only if they parse to the same powers of the same names, in their common spellings. Those in which something cancels, as in `kg/kg`, are compared as written. Wrong units are corrected [under a key that requests may leave out](1305-wrong-units-and-other-stamps.md).

**Tests.** `tests/cf/test_meanings.py`, and `test_kelvin_may_follow_k` and the two tests after it in `tests/cf/test_ordinary_files.py`.
