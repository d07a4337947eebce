# 1061. Filler ends for good after a connection closes

**Status:** fixed. It was never released.

**Found by** a benchmark whose later connections got no filler.

**How it showed.** A connection's first batches took 0.7 s, where 0.2 is usual.

**Cause.** uvloop raises `ValueError`, not `OSError`, for the options of a closed socket. That ended the task which tends all of one machine's connections.

**Fix.** Such a socket has no state.

**Cost.** None.

**Tests.** `tests/transport/test_congestion.py`.
