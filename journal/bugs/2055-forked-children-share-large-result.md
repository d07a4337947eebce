# 2055. Forked children share large result

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** An answer beyond `memory_limit` is shared between a parent and its forked children. If one child converts its values in place, the parent's and the other children's values change too, and are saved so. A smaller answer is private to each process.

**Cause.** By reading: `client/results/memory.py`, `Budget.matrix` maps its file as shared and writable.

**Fix.** None has been tried.

**Tests.** `test_a_forked_child_has_its_own_large_result` in `tests/client/test_in_a_program.py` is expected to fail.
