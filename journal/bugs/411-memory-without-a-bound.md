# 411. Some memory has no bound

**Status:** partly fixed. Open: records of withdrawals stay for good, and a tangled outline on a grid file takes the gateway's memory.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** By reading and measuring, not by a crash (L7): work on a grid file runs on threads with no cap, and a tangled outline took 2.35 GB. A node's incoming copies, TLS key changes,
stored cursors and records of attempts have no limit in all. See [sizes of work](../sizes-of-work.md), [a node's memory](../node-memory.md) and [the review of assumptions](../review-of-assumptions.md).

**Cause.** Each of these lacks a limit.

**Fix.**

| What | Now |
| --- | --- |
| A tangled outline | It was bounded already, by the child's cap of 2.5 GiB, except on a grid file. There a child now tries the redrawing first |
| Other work on a grid file | Two parts had no limit: the points along an outline, and the cells of regions that overlap. Both are now refused past one |
| Stored cursors | A selector's cursor had a part for every simulation that it ever passed. From format 4 on, a part goes when its simulation is forgotten |
| Records of attempts | A claim goes once no site remembers a stream of its times. See [spent claims](../spent-claims.md) |
| A node's incoming copies | A node that holds 3 GiB of fields refuses further copies, and the writer sends the step again. It cannot wait, since two nodes could wait for each other. A site of three nodes never comes so far |
| TLS key changes | 300 of them left 8 kB of answers in the session. Those are now sent after each 256 KiB that is read, and a connection ends at 64 KiB of them. A bulk connection sends each at once, and reads no further from a peer that does not take them |
| A leak at gateways | Not tried again. [Tracing found none](../sizes-of-work.md) |

**Cost.** On a grid file, an outline that is more than small work is redrawn twice, and the second time still takes the gateway's own memory.

**Tests.** `tests/cluster/reading/test_sizes.py`, `tests/node/test_deposits.py`, `tests/transport/test_encrypted.py` and `tests/catalog/test_forgetting.py`.
`the_withdrawals_of_forgotten_forecasts_are_forgotten` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
