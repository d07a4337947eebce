# Repairing a lost node in two hours

Figures are from a 32-vCPU AMD EPYC virtual machine with a load of 15 to 45 from other work, unless they say otherwise.

## The problem

A small run rebuilt 626 MB in 2.1 s, which we extrapolated to 5.2 hours for 10 PB on 100 nodes. That was far too kind, twice over.
With shards of 340 MB and TLS, a node made 64 MB/s. And the extrapolation assumed that all nodes share the work.

## The roofline

A node holds 142 TB. In two hours each of the other 99 must make 200 MB/s, and 10+3 reads ten bytes for each. So each node
reads 2 GB/s from its disks, sends it, and receives as much: 16 Gbit/s each way. No choice of helpers lowers that. At 10 Gbit/s
the floor is 3.2 hours.

## Who does the work

`python journal/repair/model.py` places 291,000 stripes with the lake's own code, and lets bytes flow at each node's limits.
A family is the stripes of the same variables. Each row adds to the one above.

| Hours, if a node can serve 3 / 2 / 1 GB/s | 32 families | 320 families |
| --- | --- | --- |
| As it was | 47.5 / 47.5 / 47.5 | 8.8 / 8.8 / 10.0 |
| `repair_rate` of 300 MB/s, not 200 | 31.7 / 31.7 / 32.1 | 5.9 / 6.0 / 9.4 |
| The queue shuffled, with four jobs a node, not one | 7.2 / 10.4 / 20.0 | 3.4 / 4.8 / 9.1 |
| A family changes its disks every 64 stripes | 2.7 / 3.5 / 6.6 | 2.1 / 3.1 / 6.1 |
| **New disks chosen evenly, not by hash** | **2.0 / 2.9 / 5.7** | **2.0 / 2.9 / 5.8** |

- Stripes that are neighbours in the queue went to the same new disk, to keep a series together. So few nodes worked at a time.
- A family kept its 13 disks for ever, so a lost node had few partners, and those served everything.
- Giving each stripe to the idlest node would be as even, but would scatter a series over the whole site. So all stripes with the same
  disks still go to one node. A series now calls one node for each 64 of its stripes.

On 14 nodes a stripe has one spare domain, so there is no choice, and one node may get a quarter of the work.

## What a byte costs

`journal/repair/repair.py`: one node rebuilds a 340 MB shard from ten of twelve others, all on one machine.

| With TLS | MB/s | CPU s a GB made: at its node (event loop) | At the others |
| --- | --- | --- | --- |
| As it was | 64 | 13.5 (10.5) | 29.5 |
| Each block read once, and ISA-L called directly | 78 | 14.0 (12.0) | 18.7 |
| Replies received by threads, three batches at a time | 118, the limit of the one disk | 10.9 (1.6) | 19.1 |
| **Files in memory, one buffer a reply** | **203** | **10.4 (1.1)** | **17.5** |
| The same without TLS | 223 | 8.4 (0.9) | 11.7 |

The first two rows include the node's start. A source used to read each block twice: past the cache to check it, and through the cache to send it.
`pyeclib` took 2.1 CPU seconds to rebuild a GB, and held the GIL. The ISA-L inside it takes 0.4. We expected that to be
the bottleneck, but TLS in the event loop was. What is left is flat: copies, TCP and waking threads.

So 200 MB/s costs each node 5.6 cores. **Two hours is not shown.** It needs 25 Gbit/s links, and a node that makes 300 MB/s while it serves
3 GB/s. The measured 203 MB/s, with 2 GB/s served, gives about three hours, and no node was measured doing both at once.

A later profile, on four busy cores, was as flat: 46% in the kernel, 20% in Python, 11% in copies and 11% in TLS. Sending blocks as they were read,
without joining them, took the sources from 19 CPU s a GB to 17. Batches of 8 MB gave 14, but would double the memory and what a reader waits behind, so they were not kept.
Only a code that reads less than ten bytes for each would change the two hours.

## Readers

On 14 virtual machines with disks of 2,000 operations a second, repair took the p99 of a point from 0.44 s to 1.7 s.
With three nodes lost it left basins unanswered.

| Cause | Cure |
| --- | --- |
| Readers took a busy site for slow nodes | [Hedging](slow-nodes.md) |
| Repair read as fast as it could | It waits while a small read runs on either node, down to 25 MB/s times the square of the shards lost |
| With no spare domain, every stripe was sealed again, field by field, in reads of 29 kB | The body does not depend on the code. It is now read in ranges of 4 MB and cut anew |

Never giving way once two shards were lost came first. With 20 reads of 4 MB queued on each disk, that would starve readers just when they are slowest.
Here a point's p99 went from 10 to 13 ms at 91 MB/s, and to 23 ms at full speed. Stripes that merge, or drop dead bytes, are still read field by field.

### A dead node, on cold disks

Fourteen nodes on one machine, 266 stripes at nside 32, evicted before each of 50 points and 10 small basins, with answers checked.

| Disk reads: mean, and most | Point | 125 cells |
| --- | --- | --- |
| Healthy; the most probably includes other work on the disk | 278, 474 | 1,070, 1,370 |
| One dead, before | 395, 1,090 | 1,550, 3,160 |
| One dead, now | 397, 1,090 | 1,430, 2,580 |

A point's reads were already the least possible: ten for each stripe whose shard is gone, and one series has 33 stripes. What was wrong was their order.
A helper read its 33 one after another, so on a busy disk it queued 33 times. It now announces all of them first. A call of over 1 MB also went to the threads
and connections of bulk reads, even for a point. It now goes where its read does. A point's p90 went from 56 to 33 ms, but the healthy one also moved,
from 37 to 24, and no disk here has a queue. **So the gain is not shown.**

## Heads

At 10 PB a node has 38,000 shards. An open head took 1.5 MB, and the cache was 2 GB, so nearly every read opened its heads: a disk read and 4 ms of CPU for each volume.

| Option | Memory of a node | Verdict |
| --- | --- | --- |
| Map the laid-out table from the file | None | Still two disk reads a volume |
| Keep only the chunks of the node's own shard | 2 GB | Degraded reads and whole fields need the rest, so two kinds of open head and two caches |
| **Keep the start of every 16th chunk, open all heads at the start, and let them take a quarter of memory** | **21 GB** | A few lines. It is 1 GB for 7 TB stored |

## Scrub

It slept after each read, so a slow disk stretched the 21 days. It now holds a deadline. Its least rate fell from 20 to 5 MB/s, since a
small lake reread itself every 90 s, and that was most of its idle CPU.

## Two wrong reports

**Seed 567.** A node failed to write its shard, and was shunned for five seconds. The retry came after two, found no disk that takes writes,
and so had nothing to do, which it reported as done. A shard with no taker now counts as missing, and stays in the queue.
With that change alone the seed keeps every promise.
The write had failed because repair waited for its rate after the last block, and the idle draft was cleared away. It now waits before each.

**`lost` while copies exist.** The catalog forgot a volume's disks when it was sealed, so only the janitor knew of copies that were not yet freed.
Asking every node would need no record, but might find a copy of another history. The catalog now keeps those disks, and a read tries them last.
The same gap remains for a stripe that is destroyed while the stripe that it replaced still exists.

## On a running cluster

`python -m checks.losses` compares points, boxes and whole fields with what was sent. It kills or pauses as many nodes as the code allows,
loses that many for good and then as many again, replaces them, drains one, and adds three. On 14 nodes the code went 10+3, 7+3, 10+3, 9+3, 10+3.
On six it went 4+2, 2+2, 4+2, 3+2, 6+2. Every answer was right.

Lakes of the first release, with 130 MB of fields, were upgraded with little room:

| Nodes | Free on the full ones | Result |
| --- | --- | --- |
| 3, with series copies | 0.4% | Sealed in 6 s |
| 4 (one empty), without | 6%, or 2.7 volumes | Sealed in 6 s |
| 6, without | 1.3 volumes | Waits: a builder needs room for two |
| 3, without | 2.7 volumes | Stops at a third, since 1+2 is larger than three copies |
