# The final timings

All but [the last section](#the-third-release) are of the second release. First 54962c7 was timed. After work on what that showed came 9b5bf98 and, a few small fixes later, ebaa6d7. Each alternated with an older version,
three rounds each, on a 32-vCPU AMD EPYC VM that ran nothing else. The processor was a Zen 3, **without AVX-512**;
[with it the nodes cost less](cutting.md). Figures are the median and range of the rounds, in ms unless stated. Later commits were not timed.

[`rounds.py`](final-timings/rounds.py) has every command. Run it from each commit's checkout, with that commit's `cubelake` on PATH.
The newer checkout also needs the peers' environment in `L/peers`.

```sh
python rounds.py load-release L GRIBS 32 30     # once, then for each round:
python rounds.py release L GRIBS
python rounds.py load-baseline L GRIBS 64 30    # in a new L, then for each round:
python rounds.py baseline L GRIBS
```

A request covers 87,656 fields at three sites, each with two gateways and three nodes, over undelayed links. Lakes were loaded once and
started anew for each round, so the CPU figures include the scrub that follows a start. Status showed nothing unsealed, and on the release
no backlog of the series copy. Every answer to `cubelake bench` and from the peers was checked, and none was wrong or partial.
Cold means evicted from the VM's page cache. The host may still cache, and cold is so near warm that it probably did.

## 9b5bf98 beside the first release, 5a6c5d5

The fields are at nside 32, with three copies. Single requests are medians of 15 warm and 9 cold. The mix ran for 15 s.
With TLS it ran a second time, with another seed, after the lake had idled for 12 s.

| | Release | 9b5bf98 | Gain | Aim |
| --- | --- | --- | --- | --- |
| Point, warm | 15.3 (12.7-16.4) | 8.1 (7.9-8.5) | 1.9 | |
| 125 cells, warm | 57 (50-59) | 35 (33-38) | 1.7 | |
| 1,000 cells, warm | 192 (185-195) | 135 (134-143) | 1.4 | |
| Point, cold | 15.5 (15.0-16.3) | 10.7 (9.4-10.9) | 1.4 | |
| 125 cells, cold | 61 (60-68) | 47 (43-48) | 1.3 | |
| 1,000 cells, cold | 204 (190-283) | 156 (151-159) | 1.3 | |
| CPU a request at 200,000 an hour, no TLS, embedded catalog | 49.0 (47.7-54.2) | 30.0 (29.1-30.4) | 1.6 | 3: missed |
| Of which gateways | 25.3 (24.3-27.5) | 13.7 (13.4-14.1) | 1.8 | |
| Of which nodes | 23.7 (23.4-26.7) | 16.3 (15.6-16.3) | 1.5 | |
| CPU a request, TLS and etcd | 98.1 (89.5-106.0) | 50.3 (46.7-50.9) | 2.0 | 3: missed |
| Of which gateways | 41.6 (37.4-45.3) | 26.5 (25.0-26.9) | 1.6 | |
| Of which nodes | 28.9 (26.6-31.8) | 20.4 (19.7-21.2) | 1.4 | |
| Of which etcd | 27.5 (25.5-28.9) | 2.9 (2.1-3.3) | 9.5 | |
| CPU a request in the second mix with TLS | 77.0 (76.1-86.9) | 39.1 (36.7-42.2) | 2.0 | 3: missed |
| p99 of 717 points, no TLS | 107 (82-162) | 42 (37-47) | 2.5 | |
| p99 of 87 small basins | 152 (119-308) | 99 (73-100) | 1.5 | |
| p99 of 15 full basins | 281 (265-615) | 208 (199-220) | 1.4 | |
| p99 of points, TLS and etcd | 275 (257-279) | 39 (39-45) | 7.1 | |
| p99 of small basins | 327 (246-389) | 179 (149-300) | 1.8 | |
| p99 of full basins | 765 (606-810) | 628 (445-856) | 1.2 | |
| p99 of 782 points in the second mix | 196 (195-233) | 50 (41-61) | 3.9 | |
| p99 of 86 small basins | 295 (259-349) | 206 (163-241) | 1.4 | |
| p99 of 8 full basins | 639 (583-654) | 555 (546-689) | 1.2 | |
| Highest rate held on four cores, thousands an hour | 400 (400-500) | 650 (650-650) | 1.6 | 3: missed |
| Idle with TLS and etcd, cores | 0.83 (0.68-0.84) | 0.182 (0.180-0.183) | 4.5 | 4: met narrowly |
| Of which gateways; nodes; etcd | 0.22; 0.10; 0.51 | 0.05; 0.04; 0.10 | | |
| 1,000 series, entering at their site | 47.5 (45.6-54.3) | 14.8 (9.7-15.0) | 3.2 | 15 ms: met narrowly |
| Entering at another | 54.9 (53.7-55.1) | 12.0 (10.2-16.6) | 4.6 | 15 ms: met in two rounds of three |

| Warm, in the same rounds | Point | 1,000 cells |
| --- | --- | --- |
| cubelake, 9b5bf98 | 8.1 (7.9-8.5) | 135 (134-143) |
| omfiles, a year's chunks together | 5.4 (5.3-6.3) | 172 (158-190) |
| omfiles, a cell's chunks together | 5.5 (5.1-5.5) | 164 (150-170) |
| Icechunk | 382 (355-406) | 2,900 (2,610-3,100) |

A point takes 1.5 times as long as with omfiles, against an aim of no longer. A basin is 1.2 to 1.3 times as fast, against an aim of four.

- **The slow tail with TLS is gone.** Small basins went from 644 ms at 54962c7 to 179. [TLS was rewritten](tls-on-the-loop.md) in between,
  with much else, and these runs do not say which change did it. Full basins overlap the release's range, and in the third round they were
  slower than the release's in both mixes. Call them level.
- **The idle aim depends on the release's round.** The three pairs give 3.8, 4.5 and 4.6. Against the release's 0.73 in the earlier timings, the gain is 4.0.
- **The second mix costs a fifth less CPU, on both commits.** Its draw has 8 full basins instead of 15, and its lake is no longer new.
  The manual quotes the first mix, which compares with the earlier timings.
- **The highest rate stayed on its rung.** At 800 thousand an hour points held (443 to 661 ms) and so did full basins (8.2 to 8.9 s).
  Small basins took 2.03, 3.01 and 2.17 s against the limit of 2, where 54962c7 took 4.9 to 8.3. Nothing was refused, even at 1,000.
  At 500 the release refused 16, 6 and 49 requests; the 6 were outside p99, so that round counts as held.
- The VM's CPUs waited for the host's for 45 s in the release's third round and 12 s in the newer commit's, and about 1 s in the others.
  Most of the release's slowest figures are from that round.

The [p99 table over real TCP](earlier-figures.md#over-real-tcp-with-faults) was not timed again, since no quiet machine was free for it.
Its figures are from before TLS was rewritten.

## ebaa6d7 beside the baseline, 62a4641

The fields are at nside 64, with one copy, on the embedded catalog. Single requests are medians of 15 warm and 3 cold.
Nothing was refused, and in no round did the VM's CPUs wait for the host's for as much as 0.4 s.

| | Baseline | ebaa6d7 | Gain |
| --- | --- | --- | --- |
| Point, warm | 122 (93-142) | 9.5 (9.1-9.8) | 13 |
| 125 cells, warm | 124 (111-129) | 39 (37-41) | 3.2 |
| 1,000 cells, warm | 301 (280-318) | 143 (141-166) | 2.1 |
| Point, cold | 6,120 (5,790-6,490) | 13.8 (11.8-15.7) | 440 |
| 1,000 cells, cold | 4,190 (3,480-4,380) | 171 (167-180) | 24 |
| CPU a request at 50,000 an hour | 433 (385-462) | 29.8 (29.7-32.7) | 15 |
| Of which gateways | 35 (34-37) | 14.5 (14.5-15.4) | 2.4 |
| Of which nodes | 398 (350-425) | 15.3 (15.2-17.3) | 26 |
| p99 of 184 points in that mix | 215 (195-225) | 22 (21-29) | 9.6 |

At this size a single point and the cold reads are no faster than at 54962c7, below. The CPU a request fell by a sixth.

## 54962c7 beside the first release

The method was the same, without the second mix.

| | Release | 54962c7 | Gain | Aim |
| --- | --- | --- | --- | --- |
| Point, warm | 14.5 (14.2-16.5) | 9.4 (9.2-10.1) | 1.5 | |
| 125 cells, warm | 55 (55-57) | 40 (40-42) | 1.4 | |
| 1,000 cells, warm | 197 (195-201) | 146 (141-146) | 1.3 | |
| Point, cold | 15.5 (14.4-17.3) | 12.7 (11.6-14.0) | 1.2 | |
| 125 cells, cold | 63 (54-66) | 48 (47-49) | 1.3 | |
| 1,000 cells, cold | 215 (212-232) | 165 (159-184) | 1.3 | |
| CPU a request at 200,000 an hour, no TLS, embedded catalog | 48.7 (46.7-55.3) | 34.5 (33.4-37.6) | 1.4 | 3: missed |
| Of which gateways | 25.1 (24.0-28.4) | 15.3 (14.9-17.1) | 1.6 | |
| Of which nodes | 23.6 (22.8-26.8) | 19.2 (18.5-20.5) | 1.2 | |
| CPU a request, TLS and etcd | 96.8 (88.5-100.9) | 56.1 (54.2-59.7) | 1.7 | 3: missed |
| Of which gateways | 41.0 (37.2-43.0) | 30.1 (29.3-32.5) | 1.4 | |
| Of which nodes | 28.8 (26.8-30.2) | 22.9 (22.5-24.6) | 1.3 | |
| Of which etcd | 26.9 (24.5-27.6) | 2.6 (2.4-3.1) | 10 | |
| p99 of 717 points in that mix, no TLS | 105 (84-107) | 47 (39-48) | 2.2 | |
| p99 of 87 small basins | 130 (116-172) | 98 (71-104) | 1.3 | |
| p99 of 15 full basins | 298 (282-368) | 214 (192-231) | 1.4 | |
| p99 of points, TLS and etcd | 250 (223-285) | 87 (81-93) | 2.9 | |
| p99 of small basins | 277 (262-436) | 644 (398-699) | **0.43** | |
| p99 of full basins | 713 (569-753) | 861 (722-922) | **0.83** | |
| Highest rate held on four cores, thousands an hour | 400 (400-500) | 650 (650-650) | 1.6 | 3: missed |
| Idle with TLS and etcd, cores | 0.73 (0.71-0.80) | 0.198 (0.194-0.207) | 3.7 | 4: missed |
| Of which gateways; nodes; etcd | 0.19; 0.09; 0.45 | 0.06; 0.04; 0.10 | | |
| 1,000 series, entering at their site | 46.9 (46.4-48.3) | 18.1 (13.5-18.9) | 2.6 | 15 ms: missed |
| Entering at another | 51.2 (49.7-56.7) | 18.3 (14.7-19.9) | 2.8 | 15 ms: missed |

**No aim here is met.** With TLS and etcd the basins' tails are worse than the release's, though their medians are no worse
(99 against 116 ms, and 412 against 494). We did not find out why. With so few basins, p99 is the slowest one.
The VM's CPUs waited for the host's for 45, 1 and 15 s in the newer commit's rounds, and 2 s at most in the release's.
That does not explain it: the round that waited 1 s had a tail of 644 ms.

A rate is held if p99 stays within 1, 2 and 10 s for 10 s of load. The steps tried were 400, 500, 650, 800 and 1,000 thousand an hour.
At 500 the release refused 19, 10 and 1 requests; the last counts as held, since one refusal is outside p99. The newer commit refused
nothing, even at 1,000. At 800 its points held (435 to 596 ms), and its small basins did not (4.9 to 8.3 s).

## 54962c7 beside array stores

The same fields, read inside one process on up to 16 threads, as medians of five places.

| Warm, in the same rounds | Point | 1,000 cells |
| --- | --- | --- |
| cubelake, 54962c7 | 9.4 (9.2-10.1) | 146 (141-146) |
| omfiles, a year's chunks together | 6.8 (6.5-6.8) | 196 (191-198) |
| omfiles, a cell's chunks together | 5.9 (5.4-5.9) | 163 (163-170) |
| Icechunk | 394 (376-413) | 2,740 (2,700-2,910) |

A point takes 1.4 to 1.6 times as long as with omfiles, against an aim of no longer. A basin is 1.1 to 1.3 times as fast, against an aim of four.
GribJump was not timed again; see [the baseline](baseline.md).

## 54962c7 beside the baseline, 62a4641

The method was the same as for ebaa6d7. Nothing was refused.

| | Baseline | 54962c7 | Gain |
| --- | --- | --- | --- |
| Point, warm | 119 (105-156) | 9.7 (8.4-13.2) | 12 |
| 125 cells, warm | 110 (105-114) | 45 (42-46) | 2.5 |
| 1,000 cells, warm | 293 (283-337) | 152 (140-157) | 1.9 |
| Point, cold | 6,620 (5,370-8,850) | 13.3 (13.1-14.7) | 500 |
| 1,000 cells, cold | 4,530 (4,450-7,910) | 170 (155-203) | 27 |
| CPU a request at 50,000 an hour | 421 (389-461) | 35.5 (31.3-39.1) | 12 |
| Of which gateways | 37 (33-39) | 18 (15-19) | 2.1 |
| Of which nodes | 388 (352-422) | 18 (16-20) | 22 |
| p99 of 184 points in that mix | 230 (229-246) | 24 (24-34) | 9.8 |

The VM's CPUs waited for the host's for 52, 32 and 0 s in the baseline's rounds, and 5 s at most in the others. The baseline's
undisturbed round had its fastest cold figures, which give gains of 400 and 26.

## Disk

These and the catalog's figures are of commit 80f8010, one run each, on a shared machine with a load average of 28 to 44.
`benchmarks/sealing.py disk` and `rolling` gave what they [first gave](sealing.md#the-first-measurements).

| Disk per byte ingested | 3 nodes | 6 | 14 |
| --- | --- | --- | --- |
| 237 MB of ECMWF's CCSDS fields, varied, as 64 daily runs | 3.34 | 1.69 | 1.47 |
| 583 MB of synthetic fields | 3.26 | 1.63 | 1.42 |
| A rolling window of 90 s and 12 volumes, per live byte: mean, and most | | | 1.66, 1.89 |

That leaves out the 8.5 MB of each empty node. With it, the real fields take 3.45, 1.91 and 1.97.

## The catalog at 100 million fields

`python -m benchmarks.catalog FOLDER --seconds 0`, with all of its processes on six cores. The entries have no data.

| Climate shape | Now | The first release's manual | Target |
| --- | --- | --- | --- |
| A gateway's start | 8.2 and 9.6 s, of which 7.4 and 7.8 of CPU | 5.3 to 6.5 s | 10 s |
| Its memory after the start, and the peak | 619 MB, 689 MB | 560 to 625 MB at the peak | 1 GB |
| Planning 80,000 fields, against a catalog of 100,000 | 1.92 against 1.91 ms | 0.66 against 0.67 ms | 2x |
| An etcd member on disk, and in memory | 28 MB, 158 MB | 29 MB, 225 MB | 1 GB |

The targets hold, but the start and planning read slower than before. These runs were not alternated, so load may explain the start.
**Planning is slower.** The benchmark's `time_plans` ran on both commits at once, with catalogs of 50 streams:

| A new plan, ms; median of 51 | Release | 80f8010 |
| --- | --- | --- |
| Climate, 80 series of one stream | 0.77 | 1.8 |
| Climate, 50 members of 2 series | 7.3 | 9.7 |
| Forecast, 50 members of 1 series | 1.3 | 3.1 |
| Forecast, 50 members of 160 series | 81 | 141 |

The forecast shape was not timed at 100 million fields. Its run was stopped after 290 s, having printed only the catalog's size.
Building 50 of its 1,000 streams takes 18 s, so the building probably took nearly all of that.

## The third release

Commit 89047fdf alternated three times with the second release, and then three times with the baseline, on a 32-vCPU AMD EPYC VM without AVX-512 that ran nothing else.
Later commits were not timed. Lakes were loaded once and started anew for each round. Every answer was checked, and none was wrong, partial or refused.
Figures are in ms unless stated: the median, and then each round in order. Cold means evicted from the VM's page cache, and the host may still cache.

### Beside the second release, in the true-size layout

The release is 5dacf7c, which is 5957533 with `piece_scale`. It was given `src/cubelake/bench` and `src/cubelake/cli/trying/bench.py` from 89047fdf, so both had one benchmark tool.
[`true_size.py`](final-timings/true_size.py) has every command: `load L` once, and then `round L`. Each of three sites has two gateways, four nodes, TLS and etcd, at nside 32.
A round sends nine single cold requests of each class with no simulation running. Then the mix runs for 15 s at 200,000 an hour, with one simulation running and 40 new fields a second at each site.

| | The release | 89047fdf | Gain |
| --- | --- | --- | --- |
| A cold point | 85 (62, 85, 91) | 23 (25, 21, 23) | 3.7 |
| 125 cells | 153 (136, 153, 167) | 92 (92, 85, 98) | 1.7 |
| 1,000 cells | 464 (396, 464, 477) | 437 (437, 438, 434) | Level |
| Disk reads and MB: a point | 321 and 100 | 102 and 4.8 | |
| 125 cells | 546 and 183 | 390 and 34 | |
| 1,000 cells | 1,121 and 460 | 922 and 164 | |
| The lake's CPU a request in the mix (the aim is 30) | 416 (384, 462, 416) | **136** (144, 125, 136) | 3.1 |
| Of which gateways | 86 (76, 105, 86) | 51 (55, 48, 51) | 1.7 |
| Of which nodes | 319 (298, 342, 319) | 76 (80, 69, 76) | 4.2 |
| Of which etcd | 11.4 (9.7, 14.7, 11.4) | 8.5 (8.9, 8.4, 8.5) | |
| p50 of about 720 points | 10,800 (7,410, 22,600, 10,800) | 41 (42, 37, 41) | |
| Their p99 | 15,600 (13,800, 36,600, 15,600) | 136 (174, 117, 136) | |
| p99 of about 85 small basins | 4,120 (4,120, 9,700, 2,600) | 311 (306, 357, 311) | |
| p99 of 8 to 15 full basins | 13,900 (13,900, 15,900, 13,700) | 1,120 (1,670, 1,120, 898) | |
| p99 of 225 ingested steps | 13,000 (11,900, 13,600, 13,000) | 624 (624, 698, 554) | |
| Calls to nodes a request | 17.2, 16.1, 17.1 | 18.2, 17.0, 17.8 | |
| Seconds that the VM's CPUs waited for the host's | 10, 65, 50 | 5, 2, 1 | |

- **The aim of 30 ms is missed by 4.5 times.** The CPU is within the range of the [earlier runs](planning.md#the-lakes-cpu), 133 to 166, so we claim no gain since then.
- **The gain of 3.1 flatters us.** The release did not keep up with this rate, so its waits measure a queue, and the host held back two of its rounds.
  In the earlier runs it took 213 to 254 ms, against whose median the gain is 1.9. We did not find out why it cost more here.
- **A single full basin is no faster than on the release,** though it reads a third of the bytes. It also takes 2.7 times the 163 ms of
  [the comparison with other stores](earlier-figures.md#beside-other-stores), whose lake has six nodes a site, no TLS and only smooth 16-bit fields. We did not separate those causes.
- **Stripes were probably not turned,** as is intended on flash. A point made 12 calls, a small basin 20 to 27 and a full basin 184 to 189.
  [With turned stripes](calls-of-a-read.md#each-change) a small basin made 36. We did not look at the placement itself.
- Loading 1.5 GB took 24 s on the release and 33 s now, once each. Sealing then took another 4 and 18 s.

### Beside the baseline, 62a4641

This is `rounds.py baseline`, [as before](#ebaa6d7-beside-the-baseline-62a4641): nside 64, one copy and the embedded catalog, which is **not the true-size layout**.
89047fdf was given those same two paths from 5957533, whose benchmark tool reads the baseline's files. So both ingested the same 60 GRIB files, of 6.2 GB, through the client.

| | Baseline | 89047fdf | Gain |
| --- | --- | --- | --- |
| Point, warm | 120 (114, 149, 120) | 10.7 (15.0, 9.3, 10.7) | 11 |
| 125 cells, warm | 123 (119, 155, 123) | 47 (51, 42, 47) | 2.6 |
| 1,000 cells, warm | 303 (339, 303, 298) | 163 (208, 129, 163) | 1.9 |
| Point, cold | 6,530 (7,320, 6,530, 5,520) | 12.4 (14.8, 10.1, 12.4) | 530 |
| 1,000 cells, cold | 4,130 (4,670, 3,790, 4,130) | 141 (156, 130, 141) | 29 |
| CPU a request at 50,000 an hour | 425 (430, 414, 425) | 34 (44, 30, 34) | 12 |
| p99 of 184 points in that mix | 258 (327, 232, 258) | 23 (30, 19, 23) | 11 |
| Seconds that the VM's CPUs waited for the host's | 40, 10, 0 | 8, 0, 0 | |

In this layout the warm medians and the CPU are 13 to 20% above those of ebaa6d7, on another day. The best round matches them, and the two were not alternated.
