# 1871. A `put` in a forked child is dropped

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Workers of a forked pool each put a field of a step. Every call returned, and the step was saved with only the parent's field.

**Cause.** Each child began a call of its own, which nobody ended.

**Fix.** A `put` in another process raises, and sets a flag in shared memory. So the step fails too, even if nobody sees the child's error.

**Cost.** One page of memory for each open step.

**Tests.** `tests/client/test_step_and_fork.py`.
