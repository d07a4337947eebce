# 1603. A node sometimes keeps a deleted shard open

**Status.** Fixed.

**Found by.** A model that counted each process's open files after [reads under faults](../breaking-native-reads.md), on the source of 178e7131.

**How it showed.** Twelve analysts read from six nodes while clients were killed in mid-request, and a run was sealed, merged and expired. One node was restarted, and one was paused again and again.
After 70 idle seconds, `/proc/PID/fd` listed two deleted shards at one node and one at another, each with both of its descriptors.

Two of the three runs that idled for 70 s had deleted files open. None of three shorter runs that idled for 35 s had any. Two runs from before native reads had none either, which is too few to blame that change.

**Cause.** A hedged call (`_Race` in `flow/hedging.py`) kept the `Unavailable` of a failed attempt, whose traceback holds the race. That cycle held the callers' frames, and so their shards, and an idle node makes no full collection.

**Fix.** A race lets go of its errors and attempts as it ends. That alone still left a file open in one of the first five runs, by a cycle that we did not trace.
So a node also looks every 5 s for open files that are deleted, and makes a collection if one stays (`host/deleted_files.py`). Ten runs of ten then left none open.

**Cost.** A full collection now and then, while a deleted file is being read.

**Tests.** `test_a_failed_attempt_keeps_nothing_of_its_caller_alive` in `tests/flow/test_hedging.py`, `tests/host/test_deleted_files.py`, and `test_deleted_shards_are_closed` in `tests/cluster/failures/test_what_freeing_waits_for.py`.
