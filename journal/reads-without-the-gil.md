# Reads without the GIL

[One call for each machine](one-call-a-machine.md) has since replaced these tasks.

**Small reads now run on the kernel's own threads. The aim, that one node serves as much as a node for each disk, is missed:** its event loop still sends and receives every message, so a node stops at about 1.4 cores.

## The problem

On [39 machines](the-whole-load.md#other-vms-and-a-node-for-each-disk), nodes of eight disks refused far more than a node for each disk.
We profiled the busiest node of one such site, on one machine, at 25 requests a second of the mix. It took 7.5 to 10 ms a request, and held the GIL for about 5. At 500,000 an hour that is 0.7 of the GIL, before ingest.

The interpreter had 37% of its time, the system 36%, and our kernel 10%. Over half of the system's share went to switching and waking threads. An average request made these calls at the site:

| Call | For each request | How it ran |
| --- | --- | --- |
| A point's cut, at one disk | 18 | A third or more needed a Python thread |
| A basin's cut | 9 | Nearly all did |
| Of both, those that need a chunk from a neighbouring shard | 6 | Up to two vain tries, and two more turns on a thread |
| Lending such chunks | 12 | The loop read them, and polled every begun read at each wake-up |

Each turn at a disk took the GIL twice more. Unsealed steps, which we had suspected, were in a tenth of the cuts and took a twentieth of the GIL.

**The small grid overstates the neighbours' chunks.** Its stripes have about 16 bands for nine data shards, so 28% of a point's cuts need one. True fields have 256 bands, which by arithmetic gives 4%. We left the benchmark as it is.

## The roofline

By [the costs of the parts](cold-calls.md#the-roofline), reading and cutting take the whole site 5.4 ms a request, and need no GIL. Some 50 calls, at an estimated 50 µs, and 11 MB at 0.4 s a GB leave 7 ms on the loops.
So the floor of this design is about 12 ms. Busy nodes still take 30 to 75, with ingest.

## The options

| Option | Verdict |
| --- | --- |
| Worker processes behind a front that forwards calls | Not built. Messages were over a third of the GIL's time, and the front would handle each twice. Workers would also have to share the memory for sealing |
| Worker processes with their own connections | That is several nodes on a host, which a config can already say. It is measured below |
| Ingest and sealing in another process | Not built. The profile showed the limit with hardly any of them |
| **Tasks on threads that never take the GIL** | Kept. It replaces [the loop's own reads](a-loop-that-never-waits.md) |

- A task is a sealed cut, a cut of unsealed fields, or some lent ranges. A cut that lacks a neighbour's chunk says so, and a second task cuts that.
- There is a thread for each running task, so a hung disk holds only its own, which are at most 32. The watchdog follows the oldest.
- The loop wakes one thread, which wakes the next. Only the first outcome in the mailbox rings.
- Tasks take no turn in the disk's queue, but tell it how long their reads took. Hard and paced disks get only tasks that need just memory. The simulator runs none.
- We had overlooked that a task may hold the last reference to a deleted file. An independent trial saw the loop close such files, which waits for the disk. Another thread now does.

A profile under overload also showed 2,110 hedged rebuilds for 13,779 gathers, since each of 104 disks had saved up 50. A node now has one budget. That was not timed by itself.

## Measured

`python -m benchmarks.busy_nodes LAKE 120 240 --seconds 8`, on a quiet machine of 32 vCPUs: four machines of eight disks, ten gateways, cold reads of 1 to 4 ms, and ingest of 40 small fields a second. Answers are not decoded.
Each cell has three runs in turn. **By a slip, "before" also has a fault of [going round slow machines](one-slow-machine.md) that "after" has not, so the gain is that of both changes.**

| Offered a second | Nodes a machine | Answered a second, before | After | Refused, % before | After |
| --- | --- | --- | --- | --- | --- |
| 120 | 1 | 31, 37, 43 | 51, 71, 69 | 59, 69, 65 | 21, 12, 19 |
| 240 | 1 | 40, 31, 45 | 98, 116, 107 | 80, 87, 84 | 64, 55, 61 |
| 240 | 2 | 62, 55, 45 | 78, 78, 70 | 70, 76, 74 | 40, 38, 51 |
| 240 | 8 | 54, 92, 91 | 107, 95, 99 | 45, 0, 9 | 0, 0, 0 |

In the last two rows the generator ran up to 11 s late, so those nodes can do more than is shown. One node reached its rate only by refusing the full basins, and a step of ingest then took up to 6 s, against 1 s with eight.

Native reads were then timed by themselves: d90330b1 with and without 7dfe6874, with four gateways. That machine was shared, at a load of 41 to 110, so only the CPU tells much.

| Offered a second | Nodes' ms an answer, without | With | Refused, % without | With |
| --- | --- | --- | --- | --- |
| 30 | 36, 31, 36 | 36, 28, 37 | 0, 0, 0 | 0, 0, 0 |
| 100 | 39, 57, 42 | 30, 39, 33 | 9, 58, 40 | 0, 57, 20 |

So they save a busy node about a quarter, and a quiet one nothing. We had hoped for half. Warm reads now cross to a thread too, and what that costs was not measured.

## What is left

The loop has two thirds of a busy node's time. We estimate that neighbours' chunks take over a third of that, and encrypting and sending take a seventh. Nothing else stands out.
