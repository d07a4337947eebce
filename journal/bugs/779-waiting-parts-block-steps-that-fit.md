# Waiting parts keep out steps that fit the quota

**Status.** Fixed. The fix for [728](728-waiting-parts-pass-a-quota.md) caused it. Open: waiting parts can pass a quota.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A project had room for three steps, which three writers shared. One was ahead, and its waiting parts filled the quota. The others got `OverQuota` for the first step, so none was ever saved. It was the same for two writers with a member each, for a dead job's restart in whole steps, and for parts that repeated saved fields to add a variable.
The promise: only ingest past a quota gets `OverQuota` (A9).

**Cause.** Only the last part under a step's name was spared the count of waiting parts. And a part was charged for fields that were saved already.

**Fix.** A part that joins others does not count the parts of its stream's later steps, and a whole step counts none of its stream's. Fields whose keys are saved are charged only when they are committed.

**Cost.** Waiting parts can pass a quota. If writers send in order, they take about twice as much with four writers, and five times with a hundred. Saved steps never pass it.

**Tests.** `tests/cluster/writing/test_waiting_parts.py`.
`test_waiting_parts_stay_within_a_quota` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
