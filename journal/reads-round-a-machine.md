# Reads round a machine that is away

## The problem

With a machine killed at three quarters of capacity, points' p99 went from 0.6 to 6 s. Reading the code and counting calls found four causes.

- Stripes whose disks stand in another order each called their helpers apart.
- The gateway expected a rebuild to be as quick as a plain read. So it could hedge it with a second rebuild, and take its node for slow.
- More than two late disks meant a busy site. One silent node of four disks was therefore not gone round until its heartbeat failed, after 2.5 s.
- A slow disk was gone round even when too few others were left to rebuild its shard.

## The roofline

A code of k data shards must fetch k times a chunk's bytes, from k disks on other machines. A point's chunk has 32 cells. So a rebuild cannot cost less than about k plain reads, whatever the calls.
What can go is every further call, and all work that is done twice.

## The rules

- A read asks each other disk once for all its stripes (`node/shards/asking.py`), from format 5 on. Its small calls to one node travel as one message. Hedging still goes by stripe.
- Routing, a disk's load and the time before a hedge all count a rebuild as k reads. So the stripe's disks take turns at it.
- Late disks are counted by node, and all those of one node are gone round.
- A slow disk is gone round only if the others can rebuild its shard.

We did not add a separate quick path for shards that are known to be missing. Joining calls below the one path serves hedges and damaged blocks too.

## Measured

`benchmarks/degraded_reads.py` read eight years at nside 16, warm, in phases of 5 s. The machine's load average was 60 to 130 on 32 cores, so CPU times are high and waits are rough.

Three of 12 nodes of one disk were killed, in stripes of 8+3. Each column is one run, and they did not alternate. Calls are those between nodes in the whole run, half of which is healthy.

| | Release 238e1e2e | Now |
| --- | --- | --- |
| Calls for 800 points | 7,741 | 3,639 |
| Calls for 200 small basins | 8,062 | 5,227 |
| Nodes' CPU for a point: healthy, just struck, down | 9.1, 27, 23 ms | 9.2, 20, 18 ms |
| For a small basin | 58, 113, 92 ms | 57, 113, 81 ms |

One of six nodes of four disks was struck at 60 points a second. The code just before and after these rules took turns, three times each. The rules were not timed apart.

| In the first 5 s | Before | After |
| --- | --- | --- |
| Paused: refused, of 300 | 96, 126, 109 | 0, 0, 0 |
| Paused: p99 | 2.9, 3.1, 2.2 s | 0.65, 1.05, 0.65 s |
| Killed: refused | 0, 0, 0 | 0, 0, 0 |
| Killed: nodes' CPU for a point, which is 7 to 13 ms when healthy | 27, 28, 33 ms | 21, 25, 29 ms |

Most of these runs began their clock about 0.2 s early, which set the healthy p99. With that mended, it was 0.08 and 0.16 s, and once 0.96. So a pause still more than doubles the p99. No run was at a known share of capacity.

## What is left

- **On 24 disks, joining saved only 6% of the calls.** Few stripes shared disks, so about four disks each rebuilt part of a point. One node should rebuild for all its disks together.
- The profile is flat, and much of it is hand-offs. A rebuild tries the short way twice in vain, and then takes three turns on threads, beside one at each helper.
- On this small grid even a healthy point made two calls between nodes. We did not find why. Its cell may lie in a neighbouring shard for some sheets.
