# 3210. A node that lacks processor time spends it on waking threads

**Status.** Open, though lessened. The storm has not been run in full since.

**Found by.** `python -m benchmarks.storm`, whose healthy control refused up to 57% at 70% of the capacity.

**What happened.** A node answers each waiting call on a thread of its own, up to 16 for each gateway. Each thread that waits for the GIL woke every 0.5 ms, which was the node's switch interval.
So a node that was held to a small share of a core, and fell behind, made seven times the context switches and fell further behind. No answer was wrong.

**The change.** Nodes now keep Python's interval of 5 ms, which ended the refusals in two short runs. They still make three times the switches when held.
It has not been timed beside ingest, and no test shows it, since only processor time does. [The figures](../second-copies.md#on-real-processes) are with those of the storm.
