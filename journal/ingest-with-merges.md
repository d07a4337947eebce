# True-size ingest with merges, on separate machines

## The question

Does a site keep level backlogs for ten minutes when each machine takes the full site's 67 MB/s of 100 MB fields, with both tiers, merges and expiry, and one machine is destroyed?
And do real power cuts lose anything with both tiers? One machine cannot say: it has neither the disks nor a way to drop unsynced writes, and its calls cost nothing.

## The answer

**The site kept up with four machines' share, 267 MB/s, but that took 24 VMs.** So each node had a sixth of a machine's rate, and one node at 67 MB/s is not shown.
Every step was saved, no value was wrong, and the unsealed data stayed between 11 and 38 GB. **The writers' lag was not level:** the slowest reached 147 s, and was back at 12 s by the end.
Two power cuts of the whole site lost nothing.

No VM could have had the full rate. With merges a node receives 6.6 times its ingest: three copies, shallow shards, and a merge's reads and shards. That is 440 MB/s, and plain TCP gave these VMs 152 to 394.

## The method

`benchmarks/machines/one_site.sh` ran 24 nodes of four cores, three gateways of two with etcd, and generators of two, with TLS. A node's two tiers were folders on one disk of 24 GB.
Serial writers sent runs of 64 steps of one 99 MB field. A run expired as a whole, some minutes after its end. The build was of the day's main branch, without the changes [below](#the-janitor-and-the-gateways-at-60-machines).
The links are tunnels that use the VMs' own cores. **In each trial the hosts took one to 2.4 cores from four to eight of the 24 nodes.**

| Trial | MB/s offered; saved | Writers; seconds for a step | What became of it |
| --- | --- | --- | --- |
| 1 | 533; about 455 | 16; 3.0 | Stopped after 4 minutes. A step took 2.95 s on average, so writers on slow nodes never caught up |
| 2 | 400; about 390 | 16; 4.0 | Stopped after 5 minutes. Flash was full, so volumes closed after a few steps. Runs expired, 120 s after their end, before they had merged |
| [3](ingest-with-merges/3.txt) | 267; 266 | 10; 3.7 | Ran for 15 minutes, with 220 s until expiry. A holder of the log was destroyed at 470 s |

A rehearsal at 1/64 of the size, with disks to scale, had been level for four minutes at the first trial's rate for each node. It could not show that a seal takes a minute, nor a starved VM.

## Where the time went

This is trial 3. The limits are for a link of 270 MB/s, the mean of plain TCP. A step crosses it three times, one of them beside another, and a seal sends 1.3 times its bytes from one node. A merge also receives them first.

| Seconds | Count | The limit | Half | 90% | 99% | The last |
| --- | --- | --- | --- | --- | --- | --- |
| A step, inside the gateway | 2,425 | 1.1 | 2.1 | 4.6 | 14 | 44 |
| A step, from when it was due | | | 4.1 | | 134 | |
| A seal of over 2 GB, for each 3.2 GB | 58 | 15 | 51 | 127 | | 183 |
| A merge of over 2 GB, for each 3.2 GB | 33 | 15 | 44 | 100 | | 172 |
| A short point series | 1,137 | | 0.028 | | 0.47 | |

| The mean machine, from 300 to 900 s | Cores used | Stolen: the mean, the most | MB/s in; out | MB/s read; written | Largest process |
| --- | --- | --- | --- | --- | --- |
| A node's VM, of 4 cores | 0.89, of which the node 0.36 | 0.59, 1.82 | 80; 69 | 66; 68 | 8.1 GB |
| A gateway's, of 2 | 0.32, of which the gateway 0.13 | 0.17, 0.29 | 1; 1 | 0; 0 | 0.5 GB |

In those ten minutes 302 MB/s were sealed, and 236 merged. The lost machine's data was whole again after 200 s, of which 30 are `repair_after`. Its last four shards, and about 40 seals, ended together at 650 s, when the host stopped taking over two cores from each of two nodes.

**The machines mostly waited, and for the slowest of them.** A node used a fifth of its cores and 30% of its link.

- A step waits for three nodes, and leaves one only if that is ten times slower than the quickest. A starved VM is three to eight times slower, so it kept its writers.
- A stripe waits for 13 of the 24, so nearly every one had a starved VM. A job's own limit is one core: the quickest sealed 117 MB/s.
- Volumes closed early, whenever a node lagged or its flash ran short. There were 256 seals, where full volumes would have made 85.

We did not lower that factor of ten. Each change of nodes closes a volume, and a mark lasts only a minute, so six slow nodes would have broken more volumes still. A real step has 64 lanes and two minutes, which this trial's disks could not hold.

By arithmetic, a node at 67 MB/s would use 2.0 of these cores, 0.15 of them on its event loop, and would have one sealing job running nearly all the time. Its memory allows two.

## Power cuts

15 nodes had both tiers on file systems that drop unsynced writes. Four writers sent fields of 25 MB, and four sent fields of 0.4 MB, which are written through the page cache. Seals and merges ran throughout.

| At | Every server lost power, and then | It served again |
| --- | --- | --- |
| 77 s | All started | 5 s after their start |
| 166 s | One holder of the log stayed away | It waited, and named `site resume`. It served 7 s after that began, and no copy was missing 55 s after the cut |

All 5,101 acknowledged steps were there at the end, with exact values at a point. The last field of each run was downloaded, and had the right bytes.

## The janitor and the gateways at 60 machines

Three gateways took 38 such steps a second on [180 nodes](the-whole-load.md), where the janitor used a whole core. The full site has 840 disks, and a heartbeat changes some disk's size 120 times a second. So whatever looks at all disks is worked out anew each time.
[This script](ingest-with-merges/decisions.py) times those decisions on paper, with 1,280 open volumes. Each figure is the median of 40, on a busy machine.

| CPU ms, on the event loop | How often at 4 GB/s | Before | After | Change |
| --- | --- | --- | --- | --- |
| Are a field's disks still good? | 40 a second, over all gateways | 6.3 | 0.5 | It looks at the volume's three disks. Only if one has a drawback does it ask what a new volume would get |
| Which disks does a volume get? | 0.3 a second | 9.0 | 5.6 | A disk's location is kept, and not made each time |
| The janitor's look at the site | 2 a second | 3.4 | 2.1 | The same |
| A look that assigns a seal | 0.3 a second | 25 | 9.3 | A disk's description is a struct, which is copied far more cheaply |
| A look that finds room for a merge | For each merge that waits, up to 16 in a look | 25 | 7.4, once | It comes after the check of the pace, and not before |

The first took a quarter of a core. The last could stall the janitor for 0.4 s at a time, during the hour in which a run's 64 merges wait their turns. Together all five now take about 3% of a core.
What remains is a gateway's work for each field, and for each machine's heartbeats. We could not run 840 disks under load: with 15 nodes to a process on a crowded machine, the first step ended in missed heartbeats.
