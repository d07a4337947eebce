# Reading in the gateways and the client

**A lone full basin no longer waits longer than in 238e1e2e. No CPU was saved in the gateways, so the aims for CPU are still missed.**

## The problem

[Version 0.4](fourth-release.md#beside-238e1e2e) took 430 ms for a lone full basin, where 238e1e2e took 391, and nobody knew why. Its CPU was 0.8 to 0.9 of that version's, where the aims are a third for a point and two thirds for a basin.

## Method

Each variant had its own lake: three sites, each with two gateways and four nodes, with TLS and etcd, at nside 32. All ran at once, and each cold request went to every lake in a random order, and was checked. No simulation ran.
"Quiet" is a 32-vCPU VM that ran nothing else. "Busy" is a faster one with a load of 25 to 120. Cells list three runs in order.
**Two lakes with the same code for points differed by up to a tenth in CPU**, so a smaller gain counts only if it survives swapping the lakes.

## Why a full basin was slower

The client's `progress` gave the time at which each quarter of the rows had come. These are the medians of three quiet runs of seven basins:

| ms | First rows | A quarter | Half | All | The wait, in each run |
| --- | --- | --- | --- | --- | --- |
| 238e1e2e | 74 | 212 | 282 | 406 | 420, 408, 410 |
| Before (0a3aef10) | 49 | **251** | 316 | 411 | 405, 423, 421 |
| With the old window of 20 MB | 53 | 174 | 233 | 351 | 365, 356, 340 |
| With the wide window, and a slice sent for each one read | 50 | 224 | 306 | 388 | 356, 399, 415 |

The last two rows also had the huge pages that are described below. Before, the first quarter took 200 ms, and each other one 55. [The wide window](streaming-basins.md#streaming-by-credits) has the entry gateway draw an answer in over about 40 connections.
It read a dozen slices in a turn of its loop, and sent the client one. And the connections took turns by the slice, so all their batches ended late together, while only a whole batch can be sent on.
The client's own 190 ms of decrypting therefore came after the gateway's work, and not beside it.

| Option | Verdict |
| --- | --- |
| The old window where the round trip is short | Not built. It would mend only lakes without long links |
| **A slice is sent for each one that is read** | Kept. By itself it gained 5% at the median, which is within the noise |
| **A connection keeps its place for 16 slices, about a batch** | Kept. Added to the last, it gave 261, 333 and 346 ms on the busy machine, for 278, 495 and 273. That proves nothing by itself. But both together gave 425, 409 and 365, where the old window gave 533, 488 and 384 |
| **The client moves a tile's spans without listing its rows** | Kept. By the sampler, that takes 7.3, 8.1 and 7.6 ms of its receiving thread, for 12.7, 14.3 and 15.9 |

Over real TCP with 60 ms and 0.1% loss (`benchmarks/long_links/trial.sh DIR alone`, with 12 of each class, on the busy machine), the first two changes gave these medians:

| ms | Before | After |
| --- | --- | --- |
| Full basin | 439, 414, 343 | 384, 330, 343 |
| Small basin | 206, 191, 159 | 163, 157, 161 |

**The price** could have been longer turns of the loop for points. With 14 points, 2.3 small basins and a full one a second through one site, points' p90 was 53, 59, 70 and 71 ms, for 69, 57, 58 and 67 before.
Basins gained nothing there: full ones' medians were 792, 578, 815 and 519 ms, for 601, 508, 767 and 729, at a load of about 90. Those answers were not checked.

## Beside 238e1e2e

Commit 32f33c60, on the busy machine at loads of 39 to 80. Its client drove both lakes. The final code was not timed on the quiet one.

| ms | 238e1e2e | 32f33c60 | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| A full basin's wait | 389, 351, 276 | 334, 344, 251 | 0.95 | |
| A small one's | 67, 64, 62 | 64, 60, 53 | 0.93 | |
| A point's | 15.7, 17.7, 18.6 | 14.6, 15.6, 15.8 | 0.88 | |
| CPU of gateways and nodes: a full basin | 875, 889, 802 | 723, 731, 623 | **0.83** | 0.67 |
| A small one | 133, 141, 149 | 131, 126, 127 | **0.90** | 0.67 |
| A point | 29.1, 36.1, 35.5 | 27.6, 31.3, 30.6 | **0.86** | 0.33 |

## Where a point's CPU goes

[The sampler](cost-of-a-point/sampler.c) saw 300 points on the busy machine. Its shares, without idling, are scaled to the 15 ms that the gateways take without it. Nodes took another 12.

| | ms |
| --- | --- |
| The loop, system calls and OpenSSL, for about 30 reads, 30 writes and 18 wake-ups | 3.9 |
| Framing, encoding and dispatch in Python | 2.6 |
| Clipping the selection, the cell, and the result, at three sites | 2.4 |
| Gates, hedging and tasks | 1.2 |
| Routes and calls to disks | 1.5 |
| The coordinator and its proof | 0.6 |
| HTTP and the token | 0.5 |
| Siblings, beyond their messages | 0.3 |
| Parsing, logs, usage and the rest | 2.0 |

The throwaway prototype's gateways took 4.6 to 7.3 ms, which is about the first two rows. It had no planner, hedging, queues or check of freshness, which are the other 8.5.
The samples fall on 2,842 lines. Outside the first row, none has over 1.5%. So no hot spot is left for C, and a third of 238e1e2e's CPU would take a gateway in a compiled language, or one that promises less.

## Where a basin's CPU goes

A full basin has the gateways read 217 MB and write about as much, in about 330 ms. By `perf`, the system takes 35%, the interpreter 30% with its idling, copying 12% and the cipher 9%.
Alone, a session takes 0.15 ms to encrypt or decrypt a MB that is not in the cache, and the bare cipher 0.09. So a record layer of our own could save about 26 ms, or 8%, and was not built.
Two thirds of the CPU still need fewer passes of each byte through a gateway.

## What gained nothing

| Tried | Result |
| --- | --- |
| [Huge pages for the servers' heaps](reading-in-gateways/huge-pages.patch) | **A wrong guess that first looked right.** A point took 26.3 and 26.4 ms for 29.2 and 28.5. With the lakes swapped it took 25.9, 25.9 and 28.0 for 26.1, 25.4 and 28.8. On the quiet machine the gateways took 15.7, 16.8 and 17.6, for 15.4, 17.1 and 17.6 |
| [The client reads many TLS records with one system call](reading-in-gateways/client-reads-many-records.patch) | Its thread took 161, 159 and 155 ms for a full basin, for 169, 165 and 156. That does not pay for a socket class. OpenSSL 3.0, which Python had here, decrypts only 2.8 GB a second |
| Reno in place of BBR between servers | A small basin took the gateways 65, 68 and 62 ms, for 64, 67 and 69, with as many reads and wake-ups |
| OpenSSL keeps its buffers | 0.124 ms to encrypt a MB, for 0.127 |
