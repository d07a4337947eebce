# 2113. Restarts renew a dead snapshot

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** With `request_deadline` at 20 s and a restart about every 17 s, an expired run is not freed after 70 s. With one restart it goes within 31 s.

**Cause.** By reading: `RunningRequests._drop_a_lapsed_snapshot` in `gateway/upkeep/readers.py` keeps a snapshot's age only in memory.

**Fix.** None has been tried.

**Tests.** `test_restarts_do_not_renew_a_dead_snapshot` in `tests/cluster/failures/test_what_freeing_waits_for.py` is expected to fail.
