# 4100. A gateway never starts beside a disk without a label

**Status.** Fixed. No data or answer was at risk.

**Found by.** A test that failed once when it was [paused at random](../steady-tests.md#a-hunt-by-kinds). Restarting the gateway in a loop repeated it within 2 to 12 starts.

**How it showed.** A node had a disk of the first release, which has no label. A gateway then answered "the site's catalog is not available: it has not been read yet" until it was restarted.

**Wrong guess.** A starved machine, since the load was over 100 and the client gives up after 20 s. A list of the gateway's tasks showed the cycle at once.

**Cause.** Such a disk is judged within its first heartbeat, by comparing its fields with the sealed ones. If the shards' nodes had not yet answered, that read waited for every disk's first heartbeat, and so for itself. Reading the catalog waits for the same.
It took a checkpoint that has the stripe, since a starting gateway knows nothing later.

**Fix.** The disk counts as tried before the read. It stays down until it has been judged, as it would after a heartbeat that failed.

**Tests.** `test_a_gateway_starts_though_a_disk_without_a_label_answers_before_the_shards` in `tests/cluster/failures/test_disk_identity.py`. It never got there before the fix.
