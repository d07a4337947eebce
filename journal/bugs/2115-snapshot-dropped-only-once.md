# 2115. Snapshot dropped only once

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A download ends while the catalog takes no writes for 50 s. A later run then keeps its space after its expiry, with no crash. Stalls of 20 to 40 s did not show it.

**Cause.** `KeptSnapshots.end` proposed `DropSnapshot` once, and forgot the name.

**Fix.** It tries again until the catalog takes it. A snapshot also no longer holds later runs: see [1641](1641-upkeep-waits-after-a-power-cut.md).

**Cost.** None.

**Tests.** `test_a_snapshot_is_dropped_after_a_stall_of_the_catalog` in `tests/cluster/failures/test_what_freeing_waits_for.py`.
