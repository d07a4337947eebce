# Several gateways on each machine

## The question

[The gateways' event loops gave first](what-gives-first.md), while their machines had idle cores. Since then, freshness asks [two noticeboards](noticeboards.md) and no sibling, nodes read with [a crew](a-crew-of-readers.md) on connections that stay open, and messages are fewer.
On the same layout of machines, what does that gain with one gateway on each machine, and what do three on each gain? Do three runs at 500,000 an hour then refuse nothing, and does one in which the busiest storage machine is lost? What gives next, at 1,000,000 an hour and beyond?

## The answer

**At 500,000 an hour, six runs refused nothing, and one of them lost its busiest storage machine.** A typical point took 116 to 129 ms, where [the build before](what-gives-first.md) took 154 and 226, and the limit is 70. Waiting for freshness fell from about 20 ms to 1.
No value was wrong in any run. **No run was within the design's table:** the points' p99 was 0.40 to 0.63 s, where 0.25 is allowed. At 50,000 an hour a typical point took 120 ms, where the aim is 100.

**1,000,000 an hour is missed.** Six gateways a site refused 1.2% there, and four refused 4.3%. The build before refused nothing, since its admission did not see the loop's queue: with four gateways its points waited 1.5 s instead, but with six it did better than this one.

**Three gateways on each machine gained nothing, though we had guessed that they would.** They cost the machines a third more CPU, and filled their four cores. Plain TCP calls from them then took up to 40 ms, so the tunnels were starved too.

## The method

The layout and the commands are those of [the trial before](what-gives-first.md#the-method), on other VMs, and the build is 2afa9c2b. The hosts stole about half as much as then, which flatters this build. The two builds did not take turns, and these runs cannot say what each change gained by itself.
Generators now [check their answers after the run](basins-under-load.md). A refusal counts as an endless wait. Runs lasted 30 s, or 40 in runs 5, 11 and 13. `LOOPS=3` gave each machine three gateways.

There were three lakes, for runs 1 and 2, 3 to 5, and 6 to 13. **The third read 10 to 14 MB for a point, and the others 5,** for a reason that [we have not traced](bugs/4001-seals-fail-at-a-sound-site.md). So it cannot be held against the others.
In runs 9 and 10 the first generator was late, so no simulation ran and part of the load was missing. Run 12 is their repeat. None is left out.

| Run | Machines x gateways, at each site | An hour | Refused | p50, s: point, small, full | p99 |
| --- | --- | --- | --- | --- | --- |
| The limit | | | | 0.07, 0.16, 0.72 | |
| Allowed | | 50,000 | | | 0.15, 0.4, 1 |
| [5](more-loops/5-4x3-50k.txt) | 4 x 3 | 50,000 | 0 of 515 | 0.12, 0.47, 1.1 | 0.37, 2.2, 2.6 |
| [11](more-loops/11-6x1-50k.txt) | 6 x 1 | 50,000 | 0 of 557 | 0.12, 0.43, 1.4 | 0.30, 0.77, 2.0 |
| Allowed | | 500,000 | | | 0.25, 0.6, 2 |
| [1](more-loops/1-4x1-500k.txt) | 4 x 1 | 500,000 | 0 of 4,083 | 0.12, 0.44, 1.6 | 0.40, 1.2, 2.3 |
| [3](more-loops/3-4x3-500k.txt) | 4 x 3 | 500,000 | 0 of 4,116 | 0.12, 0.47, 1.7 | 0.63, 1.9, 5.2 |
| [6](more-loops/6-6x1-500k.txt) | 6 x 1 | 500,000 | 0 of 4,180 | 0.13, 0.38, 1.4 | 0.63, 2.2, 6.6 |
| [7](more-loops/7-6x1-500k.txt) | 6 x 1 | 500,000 | 0 of 4,053 | 0.12, 0.39, 1.5 | 0.53, 1.3, 4.9 |
| [8](more-loops/8-6x1-500k.txt) | 6 x 1 | 500,000 | 0 of 4,139 | 0.12, 0.37, 1.5 | 0.61, 2.1, 6.3 |
| [13](more-loops/13-6x1-500k-cut.txt) | 6 x 1, a machine cut off | 500,000 | 0 of 5,449 | 0.14, 0.51, 2.0 | 0.56, 1.8, 5.8 |
| [2](more-loops/2-4x1-1000k.txt) | 4 x 1 | 1,000,000 | **361** of 8,353 | 0.58, 1.1, 3.8 | refused |
| [4](more-loops/4-4x3-1000k.txt) | 4 x 3 | 1,000,000 | **5** of 8,323 | 0.59, 1.6, 5.4 | 2.5, 7.5, refused |
| [9](more-loops/9-6x1-late.txt) | 6 x 1 | 940,000 | 0 of 7,819 | 0.32, 0.71, 2.3 | 2.7, 3.2, 17 |
| [10](more-loops/10-6x1-late.txt) | 6 x 1 | 860,000 | **44** of 7,160 | 0.21, 0.58, 2.0 | 1.5, 2.5, refused |
| [12](more-loops/12-6x1-1000k.txt) | 6 x 1 | 1,000,000 | **99** of 8,293 | 0.38, 0.94, 3.0 | refused, refused, 7.5 |

In run 13, the machine that had sent the most at the running simulation's site was cut off from the 7th second on. Its p99s lie within those of runs 6 to 8.

## A point

| Typical / slowest 1%, ms | 11 | 1 | 3 | 7 | 13 | 2 | 4 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The wait** | 121 / 343 | 117 / 471 | 118 / 810 | 125 / 608 | 140 / 663 | 561 / 2,029 | 588 / 2,977 | 375 / 2,956 |
| The client, its link, and the entry's socket | 19 / 156 | 18 / 124 | 21 / 370 | 18 / 130 | 25 / 275 | 142 / 582 | 125 / 923 | 86 / 1,070 |
| Admission | 1 / 3 | 1 / 1 | 1 / 2 | 1 / 1 | 1 / 2 | 37 / 801 | 3 / 475 | 5 / 925 |
| The link, and the gateways' loops | 65 / 93 | 69 / 181 | 68 / 104 | 67 / 123 | 72 / 132 | 132 / 190 | 168 / 360 | 105 / 145 |
| Freshness | 0 / 15 | 1 / 25 | 1 / 28 | 1 / 16 | 2 / 11 | 40 / 67 | 52 / 180 | 25 / 181 |
| Queueing and routing at the last site | 4 / 6 | 6 / 41 | 6 / 109 | 6 / 69 | 9 / 50 | 100 / 160 | 101 / 326 | 70 / 227 |
| Until half of its machines were done | 8 / 17 | 10 / 30 | 8 / 70 | 10 / 38 | 12 / 32 | 50 / 73 | 73 / 185 | 38 / 133 |
| Until 90% were | 25 / 37 | 14 / 33 | 14 / 77 | 26 / 55 | 23 / 45 | 60 / 81 | 89 / 215 | 54 / 146 |
| **Cores of the mean gateway's machine**, of 4 | 0.39 | 1.37 | 1.83 | 0.96 | 1.06 | 2.17 | 2.81 | 1.67 |
| - its loops, running | 0.18 | 0.48 | 0.86 | 0.40 | 0.42 | 0.76 | 1.37 | 0.67 |
| - its loops, waiting for a core | 0.01 | 0.05 | 0.28 | 0.03 | 0.04 | 0.10 | 0.90 | 0.07 |
| - stolen: the mean, and the most | 0.2, 1.3 | 0.3, 1.0 | 0.2, 1.3 | 0.3, 2.0 | 0.5, 2.0 | 0.1, 0.5 | 0.5, 1.5 | 0.5, 2.2 |
| Cores of the mean node | 0.09 | 0.17 | 0.19 | 0.21 | 0.19 | 0.27 | 0.28 | 0.35 |

Each run's file has the basins, what the nodes' time went on, and why the slowest were last. A full basin still spends 0.9 to 1.2 s of its 1.4 to 2.0 at 500,000 an hour waiting for its client's connection.

## What stands in the way

1. **The p99 is set by the slowest VMs.** In runs 6 to 8, some gateway's machine always lost two of its four cores. A plain fetch of 200 kB from a gateway's machine had a p99 of 12 to 123 ms, depending on the pair, and a plain call to a node up to 83. A point needs both, the link's 60 ms, and several turns of three sites' loops.
   The lake's p99 is still about twice what those add up to. [On one quiet machine](basins-under-load.md) with the same links, the table holds.
2. **A gateway's loop still costs too much here:** 41 ms a request with four gateways, where it was 50. Its heartbeats and other chores take about 0.08 of a core with no request at all, and each further gateway pays that again.
3. **The tunnels take as much CPU as the gateways.** That is why more gateways on four cores do not help. A machine with its own network card might gain from them, which we could not try.
4. At 1,000,000 an hour the typical loop is two thirds busy, and one that loses cores to its host overflows. We did not trace why its clients were not passed on to the others in time. 7ea57c4a changed that rule afterwards, and has not run on separate machines.

The serial writers now keep up at 500,000 an hour with six gateways: a step's median was 0.12 to 0.19 s from when it was due, where it had been 4.8. That median was 6 s in run 13, and 9 to 25 s in the whole runs at 1,000,000.
