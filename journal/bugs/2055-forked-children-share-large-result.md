# 2055. Forked children share large result

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** An answer beyond `memory_limit` is shared between a parent and its forked children. If one child converts its values in place, the parent's and the other children's values change too, and are saved so. A smaller answer is private to each process.

**Cause.** `client/results/memory.py`, `Budget.matrix` maps its file as shared and writable.

**Fix.** Just before a fork, each such file is mapped again at its address, to be copied on write. A private mapping from the start would hold the whole answer in memory, and remapping only in the child would show it the parent's later changes.

**Cost.** Pages that either process changes after a fork take memory. Each matrix on disk holds one more file descriptor.

**Tests.** `tests/client/test_own_files.py`.
