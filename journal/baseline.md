# The baseline: one read for each field, through a byte index

The first version that runs the main job, measured so that later designs have something to beat.
**The baseline is commit 62a46412a68f0b8498f2ac595ccb6c88ef5da680, tagged `baseline`.** The figures below are from
the working tree at 69982d2, a few commits before it, with the same storage and kernel.

## Conditions

A 32-vCPU AMD EPYC VM with a virtio disk, **shared with other work**: the load average was 6 to 23
throughout, ours included. The lake, its client and each peer were pinned to the same 16 cores, which
the other work was not kept off. Tails are therefore noisy, and the peers were timed minutes apart from
the lake. Links were undelayed, without TLS, on the embedded catalog: three sites, each with two
gateways and three nodes.

The archive is that of `cubelake bench load`: 87,656 fields at nside 64, 6.2 GB. Every value of every
answer below matched ecCodes. Cold means after `posix_fadvise(DONTNEED)`; the host may still cache.

## Single requests

Median seconds [range], to float64 arrays in the client. The lake's rows are from `cubelake bench once`
(5 runs on disk, 7 in tmpfs), and the peers' are of 3 runs on 16 threads.

| | Point, warm | Point, cold | 1,000 cells, warm | 1,000 cells, cold |
| --- | --- | --- | --- | --- |
| cubelake, one copy on disk | 0.089 [0.080-0.095] | 7.7 [7.3-8.7] | 0.30 [0.23-1.02] | 7.8 [5.6-8.1] |
| cubelake, three copies in tmpfs | 0.072 [0.064-0.080] | | 0.35 [0.27-0.63] | |
| FDB + GribJump, request list | 7.6 [7.1-8.6] | 11.2 [10.6-11.9] | | |
| GribJump, known paths | 3.1 [2.6-3.1] | 5.9 [5.6-6.2] | 5.3 [5.1-5.9] | 9.4 [9.3-9.9] |
| Icechunk | 0.32 [0.30-0.32] | 0.28 [0.28-0.32] | 3.5 [3.1-3.8] | 2.9 [2.5-2.9] |
| omfiles, a year's chunks together | 0.005 [0.004-0.005] | 1.10 [1.06-1.12] | 0.45 [0.16-0.46] | 2.4 [2.1-2.9] |
| omfiles, a cell's chunks together | 0.006 [0.006-0.008] | 0.092 [0.085-0.094] | 0.48 [0.26-0.67] | 0.70 [0.68-0.80] |

**A warm point series is 85 times faster than GribJump's request-list call**, against a target of 20.
Cold, it is slower than every peer but that call. Icechunk measured no slower cold than warm, which
we did not look into.

The order of omfiles' axes changes its cold point by a factor of 12. The peer to beat when cold is
the second layout.

| One copy on disk, warm | Wait | Cluster CPU | Read by nodes | Between sites |
| --- | --- | --- | --- | --- |
| Point | 0.089 s | 0.29 s | 207 MB | 0.47 MB |
| 125 cells | 0.079 s | 0.57 s | 310 MB | 12.9 MB |
| 1,000 cells | 0.30 s | 1.72 s | 520 MB | 108 MB |

## The mix at 50,000 requests an hour

`cubelake bench mix LAKE --seconds 60 --ingest 40`, with seeds 1 and 2, on three copies in tmpfs. What
was ingested expired after 20 s. Neither run had a miss, and **neither is within the table**.

| Class | Requests | p50, s | p99, s | Allowed |
| --- | --- | --- | --- | --- |
| Point | 717, 782 | 0.085, 0.077 | **0.99, 0.42** | 0.25 |
| 125 cells | 87, 86 | 0.14, 0.14 | 0.79, **1.34** | 1 |
| 1,000 cells | 15, 8 | 1.12, 1.23 | 2.8, 2.2 | 5 |

With so few basins, their p99 is the slowest one. A request cost 0.33 to 0.37 s of CPU on nodes and
0.04 to 0.05 s on gateways, ingest included. That is under 10,000 requests an hour a core, so 500,000
would need over 50 cores. The largest gateway reached 227 MB, and no more in a 15 s run with three
slow readers and a greedy analyst.

## True-size fields

Four fields at nside 2048 (62, 99, 101 and 113 MB), eight random points after a restart.
**A point reads 360 to 650 bytes a field**, against a limit of 16 kB. The kernel's count of bytes read
by the node processes was about 100 bytes a field higher, but for the first request, during which
they read 0.7 MB in all. No node's peak memory passed 150 MB; the grid's coordinates would take 805 MB.

## Ingest

`cubelake bench ingest`, one writer, an acknowledgement a step, one run each, three nodes on one disk.

| Fields | Copies | Fields a second | MB a second | Acknowledgement, p50 | Stored for each byte |
| --- | --- | --- | --- | --- | --- |
| 70 kB, 365 steps of 4 | 1 | 299 | 21 | 11 ms | 1.06 |
| | 3 | 324 | 23 | 10 ms | 3.19 |
| 81 MB, 4 steps of 2 | 1 | 3.7 | 300 | 0.36 s | 1.03 |
| | 3 | 4.1 | 334 | 0.47 s | 3.09 |

FDB took the small archive at 667 fields a second, but with one flush a year of fields and not one
a step, and GribJump's indexes then cost 1.0 ms of CPU a field. The two are not yet compared like for like.

## What this says

A point costs the nodes 2.4 kB and about 3 µs for each field. Warm, many cores hide that for one
request, but not for the mix. Cold, nothing hides 87,656 scattered reads. Both ask for a copy in time order.

## The first comparison

Commit 9bb48f4 ("Now" below), soon after the series copy, alternated with the baseline on a VM that ran nothing else.
[The last comparison](#the-last-comparison) has the commands, and the same table for later code.

| Each round's figure | Baseline | Now | Gain, of the medians |
| --- | --- | --- | --- |
| Point, warm, ms | 62, 97, 104 | 17, 14, 14 | 7.0 |
| 125 cells, warm, ms | 102, 106, 113 | 60, 50, 52 | 2.1 |
| 1,000 cells, warm, ms | 290, 298, 310 | 203, 174, 194 | 1.5 |
| Point, cold, ms | 3,320, 4,070, 3,870 | 19, 14, 14 | 270 |
| 1,000 cells, cold, ms | 4,220, 3,900, 4,880 | 207, 174, 190 | 22 |
| Bytes that a point reads, MB | 207, 208, 208 | 2.1, 2.2, 2.1 | 99 |
| 50,000 an hour: points' p99, ms | 250, 307, 276 | 37, 39, 40 | 7.0 |
| The lake's CPU a request in that mix, ms | 366, 449, 440 | 58, 59, 56 | 7.6 |
| Ingest, fields of 74 kB a second | 794, 696, 853 | 689, 766, 737 | **0.93** |

A second set had commit f9e5bfc as "Now".

| Each round's figure | Baseline | Now | Gain, of the medians |
| --- | --- | --- | --- |
| Point, warm, ms | 67, 87, 79 | 13, 14, 16 | 5.6 |
| 125 cells, warm, ms | 95, 112, 103 | 53, 50, 55 | 1.9 |
| 1,000 cells, warm, ms | 304, 291, 268 | 180, 176, 216 | 1.6 |
| Point, cold, ms | 3,850, 4,640, 3,880 | 16, 13, 13 | 290 |
| 1,000 cells, cold, ms | 4,290, 3,540, 4,600 | 171, 165, 204 | 25 |
| Bytes that a point reads, MB | 207, 207, 208 | 2.1, 2.1, 2.1 | 99 |
| 50,000 an hour: points' p99, ms | 248, 262, 272 | 33, 39, 44 | 6.8 |
| The lake's CPU a request in that mix, ms | 365, 439, 416 | 55, 55, 60 | 7.6 |
| Ingest, fields of 74 kB a second | 838, 642, 764 | 899, 751, 603 | **0.98** |

That code's ranges overlap the first set's in every row. The warm point's gain fell from 7.0 to 5.6 only because the baseline ran
faster the second time. The work in between went into long links, ingest of large fields and faults, which this does not time.

## The last comparison

The baseline, commit 62a4641, reads each field through its byte index, with no series copy. It alternated with
commit b4fe121 for three rounds on an otherwise idle 32-vCPU AMD EPYC VM. Each had its own lake on disk, loaded once and started anew
for each round: one copy, the embedded catalog and undelayed links. No answer was refused, partial or wrong.

```sh
cubelake up lake --copies 1 --detach && cubelake bench load lake
cubelake bench once lake --cache warm
cubelake bench mix lake --seconds 15 --ingest 40 --seed 1
cubelake bench ingest lake --steps 300
cubelake bench once lake --cache cold --class point --class full --runs 3
```

| Each round's figure | Baseline | b4fe121 | Gain, of the medians |
| --- | --- | --- | --- |
| Point, warm, ms | 95, 122, 117 | 14, 16, 19 | 7.1 |
| 125 cells, warm, ms | 114, 133, 132 | 57, 64, 65 | 2.1 |
| 1,000 cells, warm, ms | 335, 310, 327 | 195, 185, 200 | 1.7 |
| Point, cold, ms | 6,220, 5,700, 5,790 | 16, 14, 16 | 370 |
| 1,000 cells, cold, ms | 4,640, 4,240, 5,510 | 201, 171, 192 | 24 |
| Bytes that a point reads, MB | 207, 207, 206 | 2.1, 2.1, 2.1 | 99 |
| 50,000 an hour: points' p99, ms | 295, 316, 314 | 36, 41, 39 | 8.0 |
| The lake's CPU a request in that mix, ms | 375, 461, 459 | 55, 58, 57 | 8.1 |
| Ingest, fields of 74 kB a second | 725, 583, 579 | 591, 794, 742 | None shown |

Ingest's ranges overlap, and [earlier sets](#the-first-comparison) gave 0.93 and 0.98; the warm point's gain was 5.6 in one.
The ingest of b4fe121 also built the series copy. Cold reads are no slower than warm ones
here, so the VM's host probably served them from its cache.
