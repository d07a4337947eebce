# 2654. A name misses the steps since a rescue

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** After a rescue, `extend` and `copy` by a run's own name succeeded without its later copies and corrections, which then expired.

**Cause.** Those copies go under `NAME.side1`, which only the key `source` took for the same name. A correction passed over the ended name, and took the default one.

**Fix.** A change by name covers the names under which the run went on, and a correction goes there too. At first a correction after a second rescue went on from `NAME.side1`, to `NAME.side1.side1`, which the name did not cover. It now goes on from the run's own name.

**Cost.** None.

**Tests.** `test_an_extension_by_name_reaches_a_correction_since_the_rescue` in `tests/cluster/failures/test_writing_after_a_rescue.py`, and its twin for a second rescue in `test_corrections_around_rescues.py` beside it.
