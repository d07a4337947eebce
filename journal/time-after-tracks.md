# Where the time goes with tracks, threads for long messages and second copies

## The question

Nodes now read on the thread that got the call, every shard has its apron, long messages are encrypted off the event loop, and popular series have second copies.
What does the lake then refuse at 500,000 requests an hour beside the released build, what happens when the busiest machine stops, and where does the time go?
On one machine no host is starved and no link has a delay, so we use the 63 machines of [the first table](where-the-time-goes.md).

## The answer

**At 500,000 an hour the new build refused nothing, in three runs and in a fourth with its busiest storage machine paused.** The released one refused 3.8% and nothing in the runs between. No value was wrong.
A typical point took 135 to 160 ms, where the release took 226 and 378 and the limit is 70. **No run was within the design's table:** the points' p99 was 0.44 to 2.2 s, where 0.25 is allowed, and the release's better run had 0.75.

No point waits for a neighbour any more, and the nodes use a third of a core. The time is now in the gateways' loops, the links, and the clients, whose machines lost up to two cores to their hosts.

## The method

The lake, the links, the load, the commands and the limit are those of [the first table](where-the-time-goes.md#the-lake), on 63 other VMs of the same size. The limit's 3.5 ms and 200 MB/s were not measured again.
Runs 1 to 4 are of b90cf9b0, on one lake, so each had more steps of the running simulation to read. Run 1 made the series popular, and all their second copies existed at its end.
Runs 6 and 8 are of 317ee296 with the nodes' switch interval of 17bbd53c. Each had a new lake, which began with no second copy. The released build is 6e42c573, also on new lakes.

The links are tunnels that use the VMs' own cores, and VMs' processors may differ twofold. **The hosts stole up to 2.6 of a VM's four cores, and not the same in each run.** There are only two released runs. These runs cannot say what each change gained by itself.

## The runs

They are in their order, and none is left out. Each number links to the run's whole table. A refusal counts as an endless wait. Run 1 lasted 60 s, run 4 lasted 30, and the others 45.

| Run | Build | An hour | Refused | p50, s: point, small, full | p99 |
| --- | --- | --- | --- | --- | --- |
| The limit | | | | 0.07, 0.16, 0.73 | |
| Allowed | | 50,000 | | | 0.15, 0.4, 1 |
| [1](time-after-tracks/1-new-50k.txt) | New | 50,000 | 0 of 828 | 0.11, 0.47, 2.5 | 0.36, 1.3, 3.3 |
| Allowed | | 500,000 | | | 0.25, 0.6, 2 |
| [2](time-after-tracks/2-new-500k.txt) | New | 500,000 | 0 of 6,331 | 0.16, 0.58, 2.1 | 2.2, 4.8, 14 |
| [3](time-after-tracks/3-new-500k-paused.txt) | New, with a machine paused | 500,000 | 0 of 6,236 | 0.21, 0.77, 2.7 | 0.86, 3.2, 12 |
| [4](time-after-tracks/4-new-1000k.txt) | New | 1,000,000 | 0 of 8,402, but **38 unanswered** | 1.3, 4.3, 18 | 12, unanswered, 29 |
| [5](time-after-tracks/5-released-500k.txt) | Released | 500,000 | **237** of 6,270 | 0.38, 0.87, 2.9 | refused |
| [6](time-after-tracks/6-new-500k.txt) | New | 500,000 | 0 of 6,148 | 0.13, 0.51, 1.9 | 0.44, 1.3, 7.4 |
| [7](time-after-tracks/7-released-500k.txt) | Released | 500,000 | 0 of 6,164 | 0.23, 0.59, 2.4 | 0.75, 2.2, 8.1 |
| [8](time-after-tracks/8-new-500k.txt) | New | 500,000 | 0 of 6,412 | 0.15, 0.51, 1.8 | 0.88, 2.4, 5.2 |

In run 3, the machine that had sent the most at the running simulation's site was paused from the 8th second to the end. Run 2's p99 is spoilt by one generator, so it is no control. Against runs 6 and 8, the points' p99 was 2.0 and 1.0 times as long, and the small basins' 2.5 and 1.3.
At 50,000 an hour, basins are no quicker than in [the last table](time-after-one-call.md), and its five full basins were slower.

## A point

These are ms of the right answers, along the site for which each waited longest. Each cell has the mean of the middle fifth, and then that of the slowest 1%.

| Typical / slowest | 1 | 2 | 3 | 4 | 5: released | 6 | 7: released | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The wait** | 109 / 391 | 162 / 3,150 | 212 / 1,045 | 1,275 / 12,712 | 367 / 2,940 | 135 / 516 | 227 / 852 | 154 / 1,265 |
| Over the limit | 1.6 / 5.6 | 2.3 / 45 | 3.0 / 15 | 18 / 182 | 5.3 / 42 | 1.9 / 7.4 | 3.3 / 12 | 2.2 / 18 |
| Sent late by the generator | 1 / 1 | 2 / 1,769 | 3 / 7 | 12 / 9,291 | 4 / 3 | 2 / 15 | 2 / 3 | 2 / 11 |
| **The client, and its link** | 16 / 69 | 22 / 1,224 | 38 / 496 | 279 / 2,948 | 36 / 82 | 21 / 187 | 21 / 183 | 21 / 716 |
| The link, and the gateways' loops | 66 / 114 | 73 / 86 | 88 / 166 | 276 / 146 | 86 / 62 | 72 / 139 | 75 / 121 | 72 / 83 |
| Waiting for that site's siblings | 4 / 10 | 28 / 19 | 24 / 52 | 137 / 71 | 68 / 27 | 7 / 18 | 39 / 100 | 25 / 62 |
| That site's reading | 16 / 111 | 28 / 41 | 49 / 202 | 411 / 235 | 100 / 1,914 | 25 / 86 | 50 / 200 | 25 / 202 |
| - queueing and routing | 3 / 52 | 10 / 18 | 20 / 108 | 266 / 150 | 10 / 119 | 8 / 40 | 5 / 27 | 9 / 120 |
| - until half of its machines were done | 8 / 53 | 12 / 15 | 21 / 86 | 134 / 80 | 53 / 1,060 | 10 / 28 | 24 / 74 | 11 / 78 |
| - until 90% were | 12 / 59 | 17 / 23 | 29 / 94 | 144 / 86 | 90 / 1,794 | 17 / 46 | 45 / 170 | 15 / 82 |
| - until the last was | 12 / 59 | 17 / 23 | 29 / 94 | 144 / 86 | 90 / 1,794 | 17 / 46 | 45 / 173 | 15 / 82 |
| A machine, up to the 90%: computing | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 0 / 0 | 1 / 1 | 0 / 0 | 1 / 1 |
| - on disk | 1 / 1 | 0 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 0 |
| - **sending, with the loops at both ends** | 6 / 47 | 11 / 14 | 21 / 86 | 134 / 79 | 32 / 58 | 9 / 29 | 17 / 63 | 10 / 75 |
| - waiting for other machines | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 21 / 837 | 0 / 0 | 8 / 22 | 0 / 0 |
| - waiting for its own threads | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 5 / 45 | 0 / 1 | 2 / 6 | 0 / 0 |

A node answers in about 2 ms even at 1,000,000 an hour, and its reply then takes 134. A track uses no loop at the node, so that time is in the gateway or the tunnel.

## Basins

| Typical, ms: small / full | 1 | 2 | 3 | 4 | 5: released | 6 | 7: released | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The wait** | 472 / 2,495 | 583 / 2,096 | 774 / 2,703 | 4,180 / 17,485 | 863 / 2,820 | 511 / 1,888 | 592 / 2,434 | 521 / 1,746 |
| Over the limit | 2.9 / 3.5 | 3.6 / 2.9 | 4.8 / 3.7 | 26 / 24 | 5.4 / 3.9 | 3.2 / 2.6 | 3.7 / 3.4 | 3.3 / 2.4 |
| Relaying | 273 / 2,112 | 315 / 1,772 | 427 / 2,328 | 2,634 / 16,025 | 489 / 2,253 | 294 / 1,612 | 327 / 1,999 | 259 / 1,389 |
| - of which the client's connection was full | 71 / 1,180 | 57 / 1,457 | 55 / 1,566 | 220 / 3,766 | 180 / 1,323 | 55 / 1,292 | 173 / 1,728 | 55 / 1,271 |
| A batch: the link, and the gateways' loops | 243 / 1,031 | 285 / 312 | 349 / 358 | 418 / 257 | 146 / 181 | 236 / 295 | 134 / 151 | 228 / 268 |
| - until half of its machines were done | 24 / 19 | 28 / 51 | 55 / 48 | 196 / 105 | 91 / 126 | 29 / 25 | 54 / 80 | 24 / 36 |
| - until 90% were | 67 / 32 | 76 / 80 | 103 / 111 | 297 / 159 | 218 / 420 | 93 / 62 | 106 / 206 | 71 / 68 |
| - until the last was | 67 / 32 | 77 / 81 | 104 / 111 | 304 / 160 | 218 / 428 | 94 / 62 | 106 / 206 | 72 / 69 |

A full basin still waits mostly for its one connection to the client. A small basin is now one larger batch, which takes about four round trips to cross the link.

## What the machines did

| The mean machine | 1 | 2 | 3 | 4 | 5: released | 6 | 7: released | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways: cores used, of 4 | 0.4 | 1.3 | 1.2 | 1.8 | 1.3 | 1.2 | 1.3 | 1.2 |
| - stolen: the mean, and the most | 0.3, 0.8 | 0.6, 1.7 | 0.9, 2.1 | 0.8, 2.1 | 0.7, 2.1 | 0.5, 1.2 | 0.4, 1.0 | 0.6, 2.6 |
| Nodes: cores used | 0.2 | 0.3 | 0.3 | 0.4 | 0.6 | 0.3 | 0.5 | 0.4 |
| - stolen | 0.1, 0.5 | 0.2, 2.6 | 0.2, 1.2 | 0.2, 1.5 | 0.4, 2.1 | 0.3, 1.7 | 0.3, 1.2 | 0.2, 0.6 |
| Generators: cores used | 0.2 | 1.1 | 1.2 | 2.2 | 1.3 | 1.0 | 1.2 | 1.1 |
| - stolen | 0.1, 0.4 | 0.3, 1.9 | 0.6, 2.0 | 0.6, 2.0 | 0.5, 1.9 | 0.5, 1.8 | 0.3, 1.0 | 0.4, 2.1 |

The gateways' machines, with their tunnels, use as much as under the release. We did not measure the loops' own load.

## Why the last ones were last

| The slowest 1% of points, by the phase that grew most | 2 | 3 | 4 | 5: released | 6 | 7: released | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The client, its link, or a late generator | 58 | 36 | 76 | 0 | 24 | 13 | 37 |
| The link, a loop, or a slower machine | 0 | 11 | 0 | 3 | 19 | 13 | 6 |
| Waiting for others: siblings, or a gateway's queue | 0 | 9 | 0 | 13 | 10 | 23 | 15 |
| A helper, a stand-in or a second call | 0 | 0 | 0 | 39 | 3 | 7 | 0 |

In runs 2 and 4, one generator had lost 1.9 and 2.0 cores. It had run 2's slow points, and all 38 basins that run 4 left unanswered. So **these p99s partly measure the generators,** which also check every value.

## What follows

1. The generators need more cores, or fewer requests each, before a p99 can be put down to the lake.
2. At 1,000,000 an hour the gateways or their tunnels give first: every phase that passes through one grew about tenfold, while the nodes idled. Nothing was refused although points waited over a second, so admission does not see that queue.
3. A full basin's one connection to its client, and a small basin's round trips.

## Ingest

The side load's writer is serial, and has 0.2 s for each step. In runs 2 and 3, its gateway took a median of 0.11 to 0.19 s, and 2 to 6 s for what seems to be the first step. Its p99 behind schedule was 5 to 33 s in the new build, and 10 and 31 s in the released one.
In run 3 one gateway logged eight uploads whose client had left. Two receipts then said `replayed`, which the benchmark counts as wrong, though that is what a second try of a saved step gets. We did not match those to the eight, or trace why the client left.
Nodes warned of "unnamed" bytes four times in all, 4 s after the paused machine resumed.
