# 411. Some memory has no bound

**Status:** partly fixed.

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
| Records of attempts | **Open.** Every site keeps them for good. One that forgot its own could be sent it again, or miss that a silent site's steps were superseded |
| A node's incoming copies | **Open.** They are bounded only by the 1 GiB that each other node holds. Two nodes that waited for room could wait for each other, and a refusal would fail uploads |
| TLS key changes, and a leak at gateways | Not tried |

**Cost.** On a grid file, an outline that is more than small work is redrawn twice, and the second time still takes the gateway's own memory.

**Tests.** `tests/cluster/reading/test_sizes.py` and `tests/catalog/test_forgetting.py`. The open cases are expected to fail there, and in `tests/node/test_deposits.py`.
