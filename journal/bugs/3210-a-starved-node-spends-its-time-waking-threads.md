# 3210. A node that lacks processor time spends it on waking threads

**Status.** Fixed.

**Found by.** `python -m benchmarks.storm`, whose healthy control refused up to 57% at 70% of the capacity.

**What happened.** A node answered each waiting call on a thread of its own, up to 16 for each gateway. Each thread that waits for the GIL woke every 0.5 ms, which was the node's switch interval.
So a node that was held to a small share of a core, and fell behind, made seven times the context switches and fell further behind. No answer was wrong.

**Fix.** Python's usual interval of 5 ms was not enough. [A few threads](../a-crew-of-readers.md) now take the calls in turn, and only one while the node lacks processor time. `tests/node/test_reads_on_sockets.py` checks that.
