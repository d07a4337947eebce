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

## At 70% of capacity: the aim is missed

The aim is at most twice the p99, and no refusal. `benchmarks/degraded_reads.py` now sends the cold mix at a share of capacity, and checks every answer. None was wrong.

One site had six nodes of four disks, 4+2 shards, two gateways, TLS and etcd, at nside 32. Each node and gateway had two vCPUs of a quiet machine of 32. The two commits took turns on the same lake.

```sh
python -m benchmarks.degraded_reads lake orca-node-1 --least 110 --faults
python -m benchmarks.degraded_reads lake orca-node-1 --capacity 179 --seconds 10
```

| 125 requests a second, three runs | Killed, 186f68c6 | Killed, 147e50f9 | Paused, 147e50f9 |
| --- | --- | --- | --- |
| Points' p99 before, s | 0.10, 0.15, 0.19 | 0.31, 0.16, 0.34 | 0.12, 0.14, 0.11 |
| While it is away | 1.27, 1.83, 2.13 | **0.93, 1.24, 1.32** | **1.11, 1.11, 1.21** |
| Refused then, of 1,265 | 301, 347, 516 | **185, 156, 177** | **150, 147, 117** |
| Refused in the 10 s after its return, of 1,292 | 74, 17, 43 | 25, 0, 43 | 11, 29, 0 |
| Nodes' ms a request, before | 25, 26, 25 | 24, 25, 24 | 24, 25, 25 |
| While it is away, refused requests included | 45, 45, 46 | 41, 41, 43 | 42, 44, 42 |

The phases had 10 s and not a minute. A cut and a rolling restart were not tried, and no simulation was running.
Capacity was the best goodput over 12 s, which flatters, since basins were piling up by then. At 125 a second, small basins' p99 was 1.4 to 3.4 s with no fault.

The five nodes that were left used about a core each, which is what one interpreter can. So we think that they were the limit. At 70% of their capacity, losing one of six leaves room for reads to cost a fifth more, and they cost about twice as much.

### Where a rebuild's time went

With one node dead, a point rebuilt under a fifth of its bytes, but took the nodes 51 ms in place of 16. A trace showed about 20 calls for shards, since its stripes lie on many sets of disks. Each took a thread, and filled the page cache.

These are the nodes' ms with one of six dead, at 25 points or 5 small basins a second. The versions took turns, at a load of about 55.

| Each row adds to the last | A point | A small basin |
| --- | --- | --- |
| Before, with a loop that no longer waits for its disks | 36.5, 36.2, 39.6 | 166, 159, 167 |
| A quick disk lends its ranges on the loop, past the cache (`lending.py`) | 28.5, 25.0, 27.3 | 133, 133, 159 |
| The gatherer waits once for all replies, and does without NumPy. **This is what is kept** | 24.0, 22.4, 27.3 | 134, 128, 141 |
| The first cut says what it wants, and the loop [cuts that when it comes](reads-round-a-machine/cut-on-the-loop.patch) | 25.6, 26.1, 26.6 | 127, 135, 134 |

Only the second row stands clear of the noise. We expected 7 ms of the last, which saves two turns on threads. It gained nothing and gave the loop more to do, so it was taken out again. 147e50f9 still had it, and the trial at 70% was not repeated without it.

A healthy point takes 11 to 12 ms. What is left to try is one call to each node, and one node that rebuilds for all its disks, which would make 3 calls of the 20.

### Rebuilding on the least busy machine gains nothing

A trace showed that a point which needs the dead node moves 2 to 5 MB between the others, over TLS. In a profile of those nodes' GIL, sending took 13%, and no other function of ours over 7%.

We guessed that rebuilds went to the machines that were busiest already, and [priced a disk by its whole machine's work](reads-round-a-machine/least-busy-machine.patch). But they were even before: in two runs each, the busiest had 1.05 and 1.10 times the mean CPU time, and then 1.05 and 1.12.
