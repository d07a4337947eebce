# 1142. A volume with no live field stays on an added node

**Status.** Fixed. Nothing was lost or wrong.

**Found by.** The simulator, with seed 71031 on 60a39929. It repeats there, in 400 CPU seconds.

**How it showed.** "Files of a volume outlive its fields": at the end, orca-node-5 alone had volume 1, of 1,122 bytes.

**Cause.** That commit had [1010](1010-first-change-gets-another-outcome.md), by which a restarted gateway took 1 for its next number. We played the seed again with traces.
After a power cut, an upload wrote a field into a new volume 1 on that node, and took it back. The janitor then had number 1 deleted. The node forgot the number, and both files stayed until it next started.

Only a shard of the same number makes a deletion pass over them. The trace shows the number's size growing to two pages just before, while the copy stayed at one. So we conclude that 1010 gave a stripe the number 1 too.
That the node had been added, and that the catalog was later lost, played no part.

**Fix.** 1010 was already fixed. A node now also lists such a copy again once the shard has gone, so that the ordinary clean-up decides about it. Deleting both at once would skip the check for fields that the catalog does not name.

**Tests.** `test_a_copy_is_still_listed_once_a_shard_of_the_same_number_has_gone` in `tests/node/test_failing_disks.py`.
