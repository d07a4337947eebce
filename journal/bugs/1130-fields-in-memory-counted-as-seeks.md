# Fields in memory were counted as a disk's seeks

**Status.** Fixed before any release.

**Found by.** `benchmarks/open_steps/seeks.py`, which gave more seeks with 32 GiB than with 8.

**How it showed.** If one field of a call was not cached, the disk's turn was charged for the later ones in memory too. A paced disk waited for nothing, and any other seemed quicker than it was. No answer was wrong.

**Cause.** After a miss, the kernel lists the reads of all the next fields together, without asking where each is.

**Fix.** It leaves out those that the node keeps in memory.

**Tests.** `test_beside_a_field_on_the_disk_those_in_memory_are_not_counted_as_its_reads` in `tests/node/test_followed.py`.
