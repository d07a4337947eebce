# True-size ingest

## The problem

A site must take 40 fields of 100 MB a second, which is 120 MB/s on each of 100 nodes with three copies.
One node had been timed at 51 MB/s with its series copy, and points beside it at a p99 of 0.42 s.

That trial was one burst of 16 equal steps, on a machine at a load average of 38. It showed neither a rate that
holds nor a mixed-up step, so `benchmarks/true_size.py` was rewritten first. Then `perf` and the CPU time of
each thread, with TLS, one gateway and three nodes, gave four causes. Figures in this section and the next are
from a 32-vCPU VM at load averages of 10 to 50, and are good only beside each other.

| Cause | Evidence |
| --- | --- |
| The gateway's event loop did all the TLS: one pass in and three out | It was busy for 24 s of 24, at 7 s a GB |
| Every field was received into fresh memory | Zeroing pages was 34% of a node's samples |
| Every field went through the page cache, and so did its series copy | 200 MB/s at 4.5 CPU s a GB, on a disk that takes 1,700 |
| The loop read megabytes from each upload before it did anything else | A point's median wait was 0.13 to 0.22 s |

Hashing (0.1 s a GB) and the syncs were no cause. This VM gives free pages back to its host, which makes fresh
ones dearer than on bare metal. So the second and third gains will be smaller there.

## What was done

| Change | Measured |
| --- | --- |
| Bodies of 1 MiB or more are sent by threads, on blocking sockets, in the same frames | With the next row: the loop from 7.2 to 2.6 s a GB, and the site from 136 to 264 MB/s |
| Large buffers are used again (`buffers.py`) | A node's loop from 2.5 to 1.3 s a GB |
| Direct writes for large fields and their series copy | Writes of 100 MB, each synced: 1,717 and 1,718 MB/s, against 196 and 206 through the cache, and 375 and 318 with early write-back (`sync_file_range`) |
| A build drops the pages that it has read | Its system time on cold fields from 1.7 to 3.5 s a GB, to 0.7 to 1.5 |
| Bands of at most 16,384 cells, and packing with AVX2 | Rearranging 20 steps: 2.9 to 2.1 s a GB, and then to 1.9 |
| The gateway buffers 256 kB of an upload, not 2 MB | A point's median from 0.13 to 0.22 s, to 0.02, at the same rate |
| A connection gives way after each 512 kB of a large body | A small call beside four of them, median and p99: from 22 and 200 ms to 2 and 24, for 20 to 40% of the peak rate |

The threads alone made a node's small calls slower than before (22 ms against 10), since they fill its sockets
faster. The last row is what mended that.

Two more came from reading the schedule, and are tested but not timed. A stream with a step every ten minutes
had its tail built nine times before the wait outgrew its pace, and expiry had each segment built again at a half,
a quarter and so on. For large fields the wait now follows the pace, and the second build comes at an eighth. A
column of 320 steps is still built at 128 and at its end, which is 1.4 builds a field where the trial has one.

## Result

Commit 304b76e and these changes in turn, three times each, with TLS, on eight cores at load averages of 10 to 67.
Every value that was read back was exact. Runs on separate machines are in [the earlier trials](earlier-capacity.md).

**As fast as it goes:** one gateway and three nodes in tmpfs, without the series copy.
`true_size.py LAKE --writers 2 --levels 2 --seconds 24 --window 10 --reads 10`

| | Before | After |
| --- | --- | --- |
| MB/s, in three copies | 173, 215, 248 | 380, 347, 363 |
| The points' p99, s | 0.32, 0.16, 0.15 | 0.04, 0.04, 0.05 |
| CPU s a GB on the gateway | 7.7, 6.4, 5.6 | 5.8, 5.9, 5.7 |
| of which its event loop | 6.1, 5.0, 4.4 | 1.6, 1.8, 1.7 |
| Peak MB of the gateway, and of a node | 524, 228 | 508, 476 |

**One node on two cores and a real disk,** with one copy, the series copy and expiry, offered 180 MB/s.
`true_size.py LAKE --writers 2 --rate 180 --seconds 60 --window 32 --run-steps 16 --reads 10`

| | Before | After |
| --- | --- | --- |
| MB/s | 178, 170, 169 | 178, 178, 178 |
| A step's median wait, s | 1.5, 3.3, 4.1 | 0.66, 0.57, 0.53 |
| The points' p99, s | 0.71, 0.65, 0.56 | 0.14, 0.16, 0.09 |
| CPU s a GB on the node | 6.1, 8.4, 8.8 | 4.7, 4.4, 4.6 |

Both built a copy of every run that reached 16 steps, and emptied the backlog within 10 s of the end. So the 51 MB/s
said more about that trial than about a node. The gateway's total CPU has hardly fallen: it is spread over cores.
And `benchmarks/series_copy.py`, in tmpfs, shows no gain in building: 350 MB a CPU second against 359, in one run each.

## On separate machines: writers crowd one gateway

The first runs on VMs saved half of what was offered, with no process busy. A writer sends a field, and waits while it
is indexed and sent three times; through the tunnels that took 2 to 4 s. Twelve writers flat out saved 351 MB/s on ten
nodes, and then all three gateways' tunnels were full, at 360 to 400 MB/s. Only 0.43 of those fields got a series copy: a run
of 16 steps barely fitted the window, and one expired step leaves it too short.

Below that ceiling there was a fault of design. A writer keeps to one gateway, so that its steps share volumes, and drew it at
random. Ten writers on three gateways left one saturated and one nearly idle, and nothing would ever have changed that.
With 40 gateways and about as many streams, some gateway would always have three or four.

| Option | Verdict |
| --- | --- |
| Each step to the next gateway | Not built. Every gateway then has a volume of the stream, and a series is read from all of them |
| The client asks for loads, and picks the least | Not built. Writers that start together all pick the same |
| **A busy gateway names a lighter one in a receipt** | It sends away one writer in ten seconds, and only if it would still be the busier without it. The writer waits twice as long after each move |

The gateway keeps nothing for each writer. The others' part of its rate is what else arrived while this step did.

| Six nodes, 240 MB/s offered beside the mix, one run each | Before: ten writers | After: eight |
| --- | --- | --- |
| MB/s sent by each gateway | 93, 386, 242 | 250, 235, 226 |
| MB/s saved | 209 | 210 |
| Series copies built, for each field | 0.41 | 0.79 |
| p99 of points in the large fields, s | 0.24 | 0.15 |
| p99 of the mix's points, s | 0.31 | 0.27 |

The rate did not rise, since eight writers that wait for each step can send no more. The runs also differ in their
writers and drew their gateways afresh, so only the tests show that it was the advice that levelled them.

## Not done

| Idea | Why not |
| --- | --- |
| Forwarding along a chain of nodes | It moves two of a gateway's four passes of TLS to nodes and saves none. It needs a new call, and one slow node would delay the copies behind it. It would cut what a gateway sends to a third, so it is the next step if gateways' links fill. |
| Encrypting a body once for all copies | That is a protocol of our own in place of TLS. |
| Receiving on threads | Python's `ssl` returns 16 kB a call and takes the GIL each time, and the HTTP server owns its sockets. So a gateway's loop is the limit now, at 1.6 to 3 s a GB. |
| Taking an upload's chunks one by one, to save a copy | Tried: no gain above the noise. |
| A faster CCSDS decoder | It is the largest single cost left: about 1.1 s a GB, once to index and once for each series copy. |

## A slow node of three

An acknowledgement needs three synced copies when three nodes can be reached, and a slow node can be reached.
Answering after two and repairing the third later would keep ingest going, but with fewer copies than promised,
just when a disk is showing trouble. The rule that a slow node may at most double a wait is about reads, and
those go round it. So nothing was changed. A test now holds both halves, and [the manual](../docs/ingest.md) gives
the remedies: a fourth node, or stopping the slow one.
