# 1603. A node sometimes keeps a deleted shard open

**Status.** Open. Nothing was lost, and no answer was wrong. The shard's space is not freed while it is open. A restart of the node frees it.

**Found by.** A model that counted each process's open files after [reads under faults](../breaking-native-reads.md), on the source of 178e7131.

**How it showed.** Twelve analysts read from six nodes while clients were killed in mid-request, and a run was sealed, merged and expired. One node was restarted, and one was paused again and again.
After 70 idle seconds, `/proc/PID/fd` listed two deleted shards at one node and one at another, each with both of its descriptors.

Two of the three runs that idled for 70 s had deleted files open. None of three shorter runs that idled for 35 s had any. Two runs from before native reads had none either, which is too few to blame that change.

**Cause.** Not known. A guess is that a cancelled call's frames hold the shard in a cycle until Python's next full collection, which an idle node may never make.
Forced collections in the three shorter runs found a `CancelledError` and an `Unavailable` in cycles, but no deleted shard.

**Fix.** None yet. First force a collection in a node that shows it, and see whether the files close.

**On one machine.** After reads with a stalling node, a restarted node and clients that hang up, idle nodes keep deleted files open 60 s after the last expiry. They held 11 to 16 MB. It showed in 4 of 5 runs, so one pass proves no fix. `test_deleted_shards_are_closed` in `tests/cluster/failures/test_what_freeing_waits_for.py` is expected to fail.
