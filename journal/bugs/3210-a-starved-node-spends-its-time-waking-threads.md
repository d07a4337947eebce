# 3210. A node that lacks processor time spends it on waking threads

**Status.** Open. No release has it.

**Found by.** `python -m benchmarks.storm`, whose healthy control refused up to 57% at 70% of the capacity.

**What happens.** A node answers each waiting call on a thread of its own, up to 16 for each gateway. Each thread that waits for the GIL wakes every 0.5 ms.
So a node that is held to a small share of a core, and falls behind, makes seven times the context switches and falls further behind. No answer is wrong.

**Two changes that each ended the refusals** in two short runs are `SWITCH_INTERVAL = 0.005` in `node/server.py`, and `MOST_TRACKS = 2` in `transport/tracks.py`.
Neither has been timed beside ingest. [The figures](../second-copies.md#on-real-processes) are with those of the storm.
