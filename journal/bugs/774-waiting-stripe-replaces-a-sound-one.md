# A stripe that waited for a reader replaces a sound one, though its shards have gone

**Status.** Fixed. The fix of [413](413-slow-node-stalls-ingest.md) left it.

**Found by.** A model testing the fixes to storage.

**How it showed.** Most of a stripe expired while a slow reader was running. A site's three nodes then got empty disks in turn, and each had its shards back before the next went. The live field was readable throughout. When the reader ended, it became `lost`, though the old stripe was whole on all three. The promise: an acknowledged field stays readable (S1). `settle` had gone on counting the waiting stripe's shards as missing, so only an operator who did not wait for it, or three failures within `request_deadline`, could get there.

**Cause.** A stripe that leaves out expired fields is built, and is recorded once older requests have ended. Repair does not look after it meanwhile, and nothing checked it again.

**Fix.** After such a wait every shard must still be there, or the job fails and is done again.

**Cost.** One call to each holder, only for a stripe that had to wait. `settle` still waits for the reader, for `request_deadline` at most.

**Tests.** `tests/cluster/upkeep/test_waiting_stripes.py`.
