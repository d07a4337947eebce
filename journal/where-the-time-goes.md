# Where the main job's time goes, on separate machines

## The question

On one machine, all processes share their cores and no link has any delay. So only separate machines can answer this: at full size, how far is each class of request from the hardware's limit, in which phases is the difference spent, and why are the slowest 1% slow?
We ask it at 50,000 and 500,000 requests an hour, first of the read path and the overload rules as they were released, so that each redesign has a table to be held against.
The smallest lake that answers it has three sites, each with enough storage machines for one shard of a 10+4 stripe apiece, and gateways on machines of their own.
The same lake then changes builds, to show what the new overload rules gain, and what reading during the round of siblings adds to that.

## The answer

**The machines mostly waited.** At 50,000 an hour a typical point took twice the limit. At 500,000 it took seven times the limit and 6% of requests were refused, while the mean node used 0.7 of its four cores.
A point's last machine spent 3 ms computing and on disk at either rate. Every answer was right, and no run was within the design's table.

## The lake

There were 63 VMs of four AMD EPYC cores. Each of three sites had 14 storage machines, four gateways and three generators, with TLS and etcd. A storage machine's eight disks were folders on one flash disk, which `bench evict` kept cold.
The archive had 87,656 fields in the true-size layout at nside 32. One simulation ran, at the third site, and each site was sent 40 fields a second beside it. There were 300 identities.

The links between sites had a round trip of 60 ms, 0.1% loss and an MTU of 60,000. They were tunnels that use the VMs' own cores. With twelve plain TCP streams each, all at once, a gateway got 77 to 263 MB/s from another site, and the median was 197. A call within a site took 1.1 to 3.9 ms.
**The hosts stole up to 2.2 of a VM's four cores**, so some machine was always slow. Each figure is from one run, and the runs were not alternated.

```sh
export GATEWAYS=4 LAKE=... STORE=... LOGS=...
benchmarks/machines/three_sites.sh describe | serve | create | load | mix     # as its head says
cubelake bench report LOGS/START-*.json --round-trip 0.06 --local-trip 0.0035 --link-rate 200
python -m benchmarks.machines usage METERS... --start-at START --seconds SECONDS
```

**The limit** is one round trip between sites, two calls within one, the 2 to 4 ms that a typical machine computed and read, and the answer's bytes at 200 MB/s. That is 70 ms for a point, 0.16 s for a small basin and 0.74 s for a full one.

## The runs

They took turns on one lake, in this order. Each number links to the run's whole table. A refusal counts as an endless wait in the percentiles.

| Run | Build | An hour | Seconds | Refused | p50, s: point, small, full | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | | | | | 0.07, 0.16, 0.74 | |
| [1](where-the-time-goes/1-released-50k.txt) | The released path and rules, with timings (6e42c573) | 50,000 | 100 | 0 | 0.14, 0.44, 1.7 | 0.30, 0.98, 4.0 |
| [2](where-the-time-goes/2-released-500k.txt) | The same | 500,000 | 45 | **5%** | 0.53, 1.2, 4.6 | |
| [3](where-the-time-goes/3-released-500k.txt) | The same | 500,000 | 45 | **6%** | 0.49, 1.0, 2.2 | |
| [4](where-the-time-goes/4-overload-50k.txt) | The new overload rules (2374389e), with a tracer of ingest | 50,000 | 20 | 0 | 0.14, 0.48, 1.2 | 0.33, 0.71, 1.6 |
| [5](where-the-time-goes/5-overload-500k.txt) | The new rules | 500,000 | 45 | **13%** | 0.49, 1.7, refused | |
| [6](where-the-time-goes/6-overload-500k.txt) | The same | 500,000 | 45 | **18%** | 0.97, 7.5, refused | |
| [7](where-the-time-goes/7-early-50k.txt) | Those, and [reading during the round](reading-during-the-round.md) | 50,000 | 60 | 0 | 0.16, 0.58, 1.7 | 0.41, 1.8, 3.9 |
| [8](where-the-time-goes/8-early-500k.txt) | The same. One generator was late, so no simulation ran | 444,000 | 45 | **25%** | 0.68, 4.6, refused | |

**The later runs had more to do.** Each run added steps to the running simulation, so a point read 4.6 MB in run 2, 5.8 in run 5 and 7.3 in run 8. The trial therefore cannot say that the new rules are worse. It does show that they alone do not hold this load.
None of these builds has the one call for each machine, which ends the waiting for a neighbour's chunk.

## A point

These are ms of the right answers, along the site for which each waited longest. "Typical" is the mean of the middle fifth, and "slowest" that of the last 1%.

| | Run 1: typical | Slowest | Run 2: typical | Slowest | Run 5: typical | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| **The wait** | **143** | **347** | **500** | **2,916** | **426** | **3,158** |
| Over the limit | 2.0 | 5.0 | 7.2 | 42 | 6.1 | 45 |
| The client, and its link to the entry gateway | 15 | 18 | 47 | 89 | 30 | 43 |
| Asking the entry's siblings | 11 | 11 | 68 | 176 | 39 | 70 |
| Admission, parsing and judging | 3 | 3 | 3 | 245 | 3 | 2 |
| The entry's loop, before it calls the site and after | 2 | 3 | 69 | 250 | 26 | 85 |
| The link, and the far gateway's loop | 67 | 77 | 90 | 80 | 64 | 58 |
| Asking that site's siblings | 14 | 21 | 98 | 91 | 52 | 72 |
| Planning | 2 | 3 | 2 | 1 | 1 | 1 |
| That site's nodes | 31 | 209 | 123 | 1,983 | 213 | 2,825 |
| - until half of its machines were done | 14 | 68 | 60 | 916 | 50 | 482 |
| - until 90% were, and the last | 29 | 197 | 110 | 1,697 | 198 | 2,786 |

A point calls about four machines at a site, so 90% of them is the last, and the tail lies between the half and the last.

| A machine's time, ms | Run 1: typical | Slowest | Run 2: typical | Slowest | Run 5: typical | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Up to the 90%: computing | 0.7 | 1.3 | 0.4 | 0.3 | 0.4 | 0.5 |
| - on disk | 1.2 | 2.6 | 1.4 | 1.3 | 1.5 | 1.7 |
| - sending, with the event loops at both ends | 8 | 41 | 40 | 60 | 32 | 86 |
| - waiting for other machines' bytes | 6 | 47 | 24 | 731 | 43 | 615 |
| - waiting for its own threads | 2 | 4 | 7 | 31 | 10 | 60 |
| The last machine: computing and on disk | 3 | 9 | 3 | 3 | 5 | 5 |
| - sending | 10 | 49 | 49 | 90 | 52 | 190 |
| - waiting for other machines' bytes | 12 | 123 | 42 | 1,242 | 108 | 1,943 |
| - waiting for its own threads | 3 | 15 | 14 | 65 | 32 | 191 |
| - not yet asked, as a stand-in | 1 | 1 | 2 | 297 | 1 | 458 |

## Basins

| Typical, ms | Run 1: small | Full | Run 2: small | Full |
| --- | --- | --- | --- | --- |
| **The wait** | **451** | **1,644** | **1,077** | **4,058** |
| Over the limit | 2.8 | 2.2 | 6.6 | 5.5 |
| Until the sites had said what they hold | 105 | 96 | 376 | 498 |
| Relaying | 296 | 1,418 | 592 | 3,367 |
| - of which the client's connection was full | 175 | 1,178 | 261 | 2,017 |
| The client, after that | 49 | 128 | 107 | 186 |
| A batch: until half of its machines were done | 44 | 35 | 141 | 157 |
| - until 90% were, and the last | 93 | 75 | 259 | 478 |

**A basin mostly waits for its one connection to the client.** A single plain TCP stream within a site got only 52 to 308 MB/s here, so the limit of 200 flatters these links. Run 1 had only 13 full basins.

## What the machines did

| The mean machine | Run 1: cores of 4 | MB/s out | Run 2: cores | MB/s out | Stolen cores, the most |
| --- | --- | --- | --- | --- | --- |
| A gateway's | 0.4 | 8 | 1.3 | 61 | 2.1 |
| A node's | 0.2 | 2 | 0.7 | 21 | 2.1 |

## Why the last ones were last

| The slowest 1% of points, by the phase that grew most | Run 1 | 2 | 3 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| Waiting for others: the last machine's helpers | 9 | 29 | 27 | 42 | 37 |
| Waiting for others: a gateway's queue, or its siblings | 1 | 16 | 25 | 0 | 1 |
| A fault: the last machine stood in for a late one | 0 | 6 | 1 | 8 | 2 |
| A slower machine or link | 3 | 2 | 1 | 0 | 8 |
| More computing, or a slow disk | 0 | 0 | 0 | 0 | 0 |

1. **One site at a time drowns in bytes between its own nodes.** In run 2 each node of the first site received 24 MB/s, where the second's received 3. In runs 3, 5 and 6 it was the third site, with 25 to 30. Nothing had failed, so we take this for rebuilding round slow machines. The rebuilds were not counted.
2. **Under the released rules, the last machines were mostly those that had lost cores.** The three that were last most often in run 2 had lost 1.4 to 2.1 to their hosts.
3. **Under the new rules, one machine with more work was last** in 63 of the 98 slowest points. It had lost only 0.9 cores, but used 1.5, where its site's mean was 1.0. A node's one event loop is full at about that.
4. **A point queues behind basins in the gateways' loops.** A round of siblings took 11 ms at 50,000 an hour and 68 to 98 ms at 500,000, and a point waited for two.

## What follows

The machines waited for each other, so their coordination has to change: no read of a sound site may need a second machine, no basin's bytes may pass through a loop that points need, and no request may wait for a round by itself.

## Not traced

The side load's writers fell up to 51 s behind, and their steps took 0.1 to 0.5 s even at 50,000 an hour. In run 6, the first step of two writers took 24 and 26 s, which was longer than its 20 s of life, so its receipt said `expired`. The table counts those two as wrong. [Both were traced later](where-a-step-waits.md#why-writers-fell-behind-at-50000-an-hour).

## Wrong guesses

- A generator's first request took 0.1 s longer, because the client imports `pint` on its first answer. In a rehearsal, those were the slowest requests. Each process now makes one request before the clock starts.
- We meant to compare the builds on one lake to save loading it again. But loading takes only a minute, and the lake's growth spoilt the comparison. Load it afresh for each run, and alternate.
