# Whole fields and maps from deep stripes

## The problem

A field of a deep stripe is a 32nd of each cube of its layer: 1.57 million runs of 2 kB, 3.2 GB in all. One node gathered all of that to
give 100 MB, and did so again for the next step. The aim is a cold field or map in three times the wait of version 0.2, and consecutive fields no slower.

## The roofline

| One of ten data disks, for 100 MB fields | Version 0.2, 347 steps | Cubes, 1,024 steps | Ratio |
| --- | --- | --- | --- |
| Skipping: reads | 9,830 | 157,000 | 16 |
| Reading through: GB | 3.6 | 9.7 | 2.7 |
| A hard disk, which reads through at 150 MB/s: seconds | 24 | 65 | 2.7 |
| Flash of 95,000 reads a second, which skips: seconds | 0.1 | 1.7 | 16 |

So hard disks can meet the aim. Flash can only where the rest of a download, 0.7 s or more, hides the reads, and not if nodes share one disk.

No layout avoids this. A point may take 100 reads and 7 MB over 86 stripes, so 1,024 steps of its tile must be one range of at most 80 kB. A step is then
in as many ranges as there are tiles. I tried pieces of four tiles, with `LARGEST_CHUNK_BYTES = 128 << 10`. A field on one flash disk went from 98,700 reads and 1.11 s to 25,500 and 0.49 s,
against 0.12 s in version 0.2. That still misses, and a point would read 25 MB. Points are 90% of requests, so the layout stays.
Asynchronous direct reads halved the CPU of skipping (1.05 to 0.52 s for 98,000 reads), but not its time.

## What was built

The grid is cut into windows of 4,096 tiles. Each shard's node decodes its own, two at a time, and a node with parity stands in for one that is lost or lags.
The node that was asked joins the results, codes them, and checks the digest. A window's cubes take 8 MB, or 80 MB while they are rebuilt.

| Choice | Why |
| --- | --- |
| Nodes send packed integers, not coded bits | A CCSDS block depends on the last block's low bits, on an open run of zeros, and with a bitmap on how many values came before. Coding a field in one place takes about 0.05 s. |
| A node decodes all 32 steps, and keeps them for a minute | Decoding them all took 0.16 s of the 1.4 s that 98,000 cold cubes took. A hint from the gateway would not help a client's own loop. Batches, loops, repair and resealing all share the work, and none of their calls changed. |
| At most 512 MB are kept, and the step furthest from the last one asked for goes first | Dropping the oldest would leave nothing of a layer that does not fit. Dropping a step once it is sent would make a hedged read sweep the disk again. |
| A check for lost fields takes its steps out | The next check must see the disk. |
| A map keeps its cubes, not their values | Its next step wants the very same ranges. That shares the reading, but not the decoding. |
| The choice between skipping and reading through lasts 30 s | Each window would otherwise start with 256 seeks, which take a hard disk longer than the window does. |
| A node does not hedge its own bulk reads, and a gateway waits for a sweep at 100 MB/s | A hedge makes ten disks sweep. |

A statistic is cut into portions of at most 524,288 cells, so each mostly lies in one shard. A portion at a shard's edge still fetches from the neighbour.

## Measured

`benchmarks/whole_fields.py`, with every answer checked. Fields have 10.5 bits a value, so version 0.2 puts 500 in a stripe, not 347. That flatters the ratios on hard disks by 1.4.

**One disk.** One node with one copy at nside 512, so its shard of 4 GB has 0.6 of the tiles of a true one. The hard disk is `whole-fields/cap.c` at 150 reads
of up to 1 MB a second. These are medians of two runs, or three on flash, on a busy machine.

| Seconds: version 0.2; cubes | One field | Europe | 16 fields | 16 maps | 8 analysts, neighbouring steps |
| --- | --- | --- | --- | --- | --- |
| Hard disk | 14.1; 31.0 | 1.36; 2.59 | 110; 49 | 2.75; 2.45 | 102; 45 |
| Flash | 0.12; 1.11 | 0.03; 0.08 | 0.70; 1.85 | 0.04; 0.07 | 0.38; 1.34 |

Sharing is the whole gain for consecutive fields: without it 16 would take 16 sweeps, about 500 s. Here they took one or two, by where they began. The node's memory peaked at 770 MB.

**Fourteen nodes on one flash disk,** as 10+3 at nside 1024, on an idle 32-vCPU VM. Three alternating runs.

| Seconds | One field | Europe | 16 fields | One field, three nodes dead |
| --- | --- | --- | --- | --- |
| Version 0.2 | 0.34 to 0.43 | 0.08 to 0.10 | 1.06 to 1.25 | 0.87 to 0.91 |
| Cubes | 3.5 to 3.7 | 0.22 to 0.26 | 5.5 to 6.0 | 14.9 to 15.8 |

All ten shards share that disk, which read 15 GB through at 4.4 GB/s. The largest node took 330 MB for one field, and 355 MB with three dead.
On the model of hard disks, as 4+2 with shards of 0.5 GB, a field took 10.9 s, and 13.4 s with two nodes dead, in one run each.

## A second look at flash

The roofline above had the disk's limits only from the node's own reads. So a small C program read the same 4 GB shard with direct, asynchronous reads and no decoding, twice each way.

| One field's cubes | Seconds |
| --- | --- |
| Skipping: 98,800 reads of 4 kB, from two or four threads | 0.93 to 0.97 |
| Reading through, in reads of 1 MB | 0.83 to 1.09, and once 2.6 |
| Half of the shard each way, at once | 0.83, 1.18 |
| The node, with decoding and the download, on the same busy machine | 1.13 to 1.56 |

The target is 0.36 s for one field, and 0.70 s for 16. **The disk alone takes longer than either,** so only another layout would meet them, at the points' cost.
Decoding is 2% of the servers' CPU for a cold field, and the operating system 70%. Once a layer is decoded, 16 fields take 0.24 to 0.31 s.

| Tried, in three alternating runs: median seconds before; after | One field | 16 fields | 128 fields | One field on the model of a hard disk, two runs |
| --- | --- | --- | --- | --- |
| Four windows at once, not two | 1.27; 1.07 | 1.37; 1.32 | 7.1; 6.0 | 31; 34 to 36 |
| Four only once windows prove quick | 1.44; 1.29 | 1.63; 1.63 | 8.5; 8.0 | 31; 31, in one run |

Neither was kept. The first slows hard disks, where most fields lie. The second gains no more than the runs vary by, and takes a tenth more CPU.

## What is left

- Each lost shard costs the others one more sweep. With three lost, a field takes four sweeps, or by arithmetic over four minutes on hard disks. One sweep could serve all four.
- Two downloads of different 100 MB variables through one node do not both fit in 512 MB, so each sweeps more than once a layer.
- Stripes of records share only through the page cache, as [before](whole-fields.md).
