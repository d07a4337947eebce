# 1808. The parts of a step's members are discarded early

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** Four writers divided a step by member, at gaps of half `abandon_after`. The first part was discarded, and the step never became readable.

**Cause.** Each set of members waits under a name of its own, and each name was timed alone.

**Fix.** All the parts of one stream and time are timed together.

**Cost.** An abandoned part stays while other jobs send parts of the same stream and time.

**Tests.** `tests/gateway/test_abandoning.py`.
