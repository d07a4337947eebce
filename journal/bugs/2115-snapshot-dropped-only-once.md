# 2115. Snapshot dropped only once

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A download ends while the catalog takes no writes for 50 s. A later run then keeps its space after its expiry, with no crash. Stalls of 20 to 40 s did not show it.

**Cause.** By reading: `KeptSnapshots.end` in `gateway/reading/kept_snapshots.py` proposes `DropSnapshot` once, and forgets the name.

**Fix.** None has been tried.

**Tests.** `test_a_snapshot_is_dropped_after_a_stall_of_the_catalog` in `tests/cluster/failures/test_what_freeing_waits_for.py` is expected to fail.
