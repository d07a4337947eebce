# One call to each node for a step

**The problem.** Each lane of a step has its own volume on three disks, and each copy was a call. A step of eight lanes made 24, even to three nodes.

**The options.**

1. A new call that lists several volumes. The node would have to report each part's outcome, and to answer before a hung disk has. The gateway's rules for a late copy, for a full disk and for taking a write back would all need a second form. Not built.
2. Let the [bundles of reads](calls-of-a-read.md) carry bodies. Each append stays a call of its own inside the message, so none of those rules changes. This took 15 lines.

A node holds its replies for up to 50 ms, so that they go back together. A copy counts as late only after 250 ms, so a hung disk does not make its neighbours seem slow. An error is sent at once.

**The result.** By `python -m benchmarks.write_path calls`, a step of eight fields of 100 kB makes 3 calls to three nodes, with one disk each or four. The release makes 24.
The site's CPU for a step was 42, 47 and 48 ms, against the release's 48, 50 and 57, in turns on a very busy machine. That includes other changes to commits.

**What it does not cover.** An upload is sent on in batches of 2 MiB, each with its own calls. An append of 1 MiB or more has a connection and a thread to itself, and a field from 8 MiB up goes straight to a node.
At those sizes the bytes cost far more than the call, and a whole step of 25 GB could not wait in memory. A node of format 4 gets each append by itself.
