# A flash tier

## The problem

With hard disks and a running simulation, a site collapsed. On 28 timed disks at 60,000 requests an hour, 55% were refused, and 84% once seals had been held back for 110 s.
It is a loop. Seals fall behind, so open steps outgrow their machines' memory. Their seeks then fill the disks that the seals must read. With fields of 100 MB, a point made 93 seeks for 31 open steps, and one for a shallow stripe.

## The options

These come from a model of 720 disks, 20 writers, 500,000 requests an hour and one rebuild. It has no processors or links, and measured p99s were two to six times its own, so it only ranks designs. "Fails" means over 10 s.
The limit is 14% of the disks' time: 3.5 to write once, 4.8 to scrub, 1.5 to rebuild a disk daily, and 3.9 for one seek a deep stripe.

| Design | Hard disks: bytes written, read; % of time | Points' p99 if all follow one run | A herd of 500 | 64 variables followed |
| --- | --- | --- | --- | --- |
| Version 0.4 | 5.5, 4.4; 71 | 0.40 | 5.8 | Fails |
| Open volumes on flash | 2.5, 3.5; 58 | 0.40 | 0.63 | 0.08 |
| **Shallow stripes too** | 1.3, 1.3; 38 | 0.07 | 0.06 | 0.05 |
| Coded at ingest | 3.8, 4.4; 67 | 0.41 | 6.0 | 2.6 |
| Caches in memory | 5.5, 4.4; 66 | 0.07 | 3.1 | Fails |
| Merges at 256 steps | 5.6, 4.5; 68 | 0.11 | 4.1 | Fails |
| Smaller operations for upkeep | 5.5, 4.4; 73 | 0.82 | 6.2 | Fails |

A first trial on the timed disks agreed, with one run each. Points' p50 and p99 at 20,000 an hour were 0.13 and 0.58 s without flash, 0.10 and 0.27 with open volumes on it, and 0.04 and 0.18 with shallow stripes too.
The hard disks' time fell from 64 to 19%.

## The design

**Nothing is stored about tiers.** A volume's tier is that of its disks, and a disk's is in the config. So there is no migration, and any janitor can take over.

- A tier is a part of `SiteHealth` that keeps the whole site's failure domains. The first trial worked out domains within the tier. With flash on one machine, each drive would then have counted as a domain, and a whole stripe could have lain there.
- A new volume is placed on all disks first. Flash, and then the hard disks, are taken instead if that choice is as wide and no slower. So no rule of spreading, draining or lag is written twice.
- The code follows the hard disks alone, since every stripe must be able to go there.
- A stripe leaves flash by an ordinary sealing job. Moving its shards one by one would take 13 rounds of repair, and lose the ring's placement.
- When flash fills, the oldest stripe takes its series' other shallow ones along. Alone, each would cost every point a seek, which is the load that flash is there to take.
- Flash stops taking volumes one volume short of full. A node that refuses an append fails the step, and the writer would have to send it again.
- Ingest goes on while only the hard disks are full. Refusing earlier would protect nothing, since each disk keeps its own room for sealing.
- The log's five holders are on flash, with [two reserves](log-holders.md#with-flash) on hard disks.
- Whether a site has a tier follows from its config, and not from which disks are up or draining. Otherwise one drain at a small site would send deep stripes onto flash.

## A site without flash

**Half of the busiest disk's time took no turn in its queue.** A point reads an open field in three rounds, each in turns, and then cuts its values from the page cache with no turn.
The benchmark empties that cache five times a second. Once a read takes longer than that, each round finds the last one's pages gone, and reads them again outside the queue.
[One disk with four analysts](flash-tier/reads_without_a_turn.py) shows it:

| | Reads that took a turn | All reads | Seconds |
| --- | --- | --- | --- |
| The cache is left alone | 372 | 372 | 2.5 |
| It is emptied | 372 | 1,116 | 7.5 |
| It is emptied, and such reads take turns | 1,116 | 1,116 | 7.5 |

So the benchmark triples the cost of open steps on a crowded disk, which only a machine that is short of memory would. We left it so, since it is the harder test.
The first guesses were the file system's read-ahead and seals that restart. Neither was needed to explain it.

**Seals got 1% of that disk.** They shared upkeep's eighth with scrubbing and merges. Now nodes report the volumes that analysts follow. The janitor seals those first and unpaced, and the disk's queue has a class for them.
Owing that class half of the disk gave it only 12% on a model disk: a seal asks for one transfer at a time, and between two of them small answers begin 16 reads each. With their turns cut short while the seal meets a crowd, it gets 27%.

## Whole fields

A layer has about a kilobyte in each chunk, so a hard disk reads the whole sheet for any 32 steps. By the model, ten whole fields a second take 26% of the site's disk time.
The plan was to unpack a sheet onto flash for all its steps. But flash can skip, so a plain copy of the shard's bytes does as well. It needs no decoding that may never be asked for, and no new form.
Bytes were at first copied on their second sweep, since a stray download of one field would otherwise write 100 GB to flash.

[One analyst went through 1,024 steps of 0.4 MB](flash-tier/through_time.py) on six timed disks, one run each:

| | Bytes read from hard disks, for each byte downloaded | Disk seconds a GB |
| --- | --- | --- |
| Without the copies, over 256 steps | 28.2 | 584 |
| With them | 1.8 | 52 |

Most of the 52 are seeks to tables, which fields of 100 MB would spread over 250 times the bytes. By bytes alone, and with a quarter added for seeks, ten such fields a second would take 1.6% of 720 disks. That was wrong: with fields of 1 MB, the disks read 3.6 and 3.9 times the bytes, and took 57 and 60 s a GB, which is 8%. The first sweep tries small reads and goes through the page cache.
So bytes are now copied on the first sweep, in long direct reads. That took 1.1 times the bytes, and 13 to 14 s a GB, in four runs. Two more took 101 and 104 s, while other trials were loading their lakes.
Both lasted about a minute longer, which is how long a node avoids flash that once takes 2 s. Their logs were not kept, so that is a guess.
A stray download now wears flash, but by no more than the hard disks have to read for it.
A site without flash has no such copies.

## The first requests

Each phase's first requests took 0.6 s, even on instant disks. It was the client: a process's first series imported Pint to tell whether its units were a rate's, and Pint imports SciPy and Dask.
That is 205 modules and 0.2 s of CPU on its own, and several generators did so at once on six cores. Plain units such as `m s**-1` are now read without Pint, and a first series takes 1 ms.

## Measured

[Six trials ran side by side](../benchmarks/timed_disks/side_by_side.sh) on an idle machine of 32 cores, first with 8d14093c and then with the flash tier. For 8d14093c, copy `benchmarks/timed_disks` into its checkout, and write `flow` for `scheduling` in the tracer.
**There is only one run of each, and not three**: a run took four minutes, and the time for them ran out. Waits are in seconds, and no answer was wrong.

| Requests an hour | Version | Point p50 | p99 of points, small and full basins | Saved, MB/s | Written for each byte | Hard disks' time: mean; busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 8d14093c | 0.11 | 0.27, 0.43, 0.48 | 133 | 4.7 | 54%; 72% |
| | With flash | 0.038 | 0.10, 0.23, 0.32 | 170 | 1.03 | 22%; 35% |
| 60,000 | 8d14093c | 0.16 | 2.9, 4.3, 1.9 | 101 | 4.7 | 68%; 90% |
| | Today, without flash | 0.16 | 4.3, 12 of 96 refused, 3.9 | 100 | 4.7 | 67%; 83% |
| | With flash | 0.037 | 0.094, 0.20, 0.33 | 171 | 1.02 | 22%; 32% |
| 60,000, one machine dead | 8d14093c | 2.1 | 25% of all refused | 70 | 4.6 | 78%; 94% |
| | With flash | 0.045 | 0.14, 0.31, 0.25 | 171 | 0.97 | 24%; 32% |
| 60,000, late seals | With flash | 0.062 | 0.27, 0.39, 0.37 | 170 | 0.19 | 15%; 19% |

With flash, points' p99 in the first 15 s was 0.07 to 0.08 s where seals were prompt and no machine was dead, so the first requests no longer stand out.
With late seals, points read 55 to 85 open steps of four series from flash, three reads each, and miss the target.
That is mostly the rig: each of those 14,000 reads a second passes through FUSE. In two later runs side by side, the p99 was 0.34 and 0.31 s through FUSE, and 0.10 both times on plain loop devices, which are not timed.

In those later runs the hard disks were 35 to 48% busy, and written 2.2 to 4 times, since the whole archive had just become popular and was getting [second copies](second-copies.md). A dead machine then gave points 0.18 and 0.19 s.
The first of the three runs, whose host stole a tenth of the cores, refused up to 9% in four of its five trials with flash. The rig now makes the copies first, and [the manual](../docs/capacity.md#hard-disks) has those runs.

**Without flash, today's code shows no gain over 8d14093c.** At 60,000 an hour both had their worst waits in the first 15 s, and p99s of 0.4 to 0.5 s in the last 30 s.
The trials with late seals and no flash ran into the script's limit of 240 s, in both versions. One more ran on a busy machine, with today's code. It missed 94% of the points at 60,000 an hour, and 78% in the next minute at 20,000.
Its busiest disk spent 82% of its time on requests, and none outside the queue. The rig held the seals back throughout, so it does not show whether a site recovers once they may run.
But far more than the excess was refused: every request needs the three disks of the followed lane.

### Earlier trials, without flash

These ran with version 0.4, on modelled disks that knew nothing of the file system, and on flash with caps.

28 disks each carry what one of 700 would: in all 160 MB/s of ingest with seals, merges of 1,024 steps, expiry and scrubbing, and 20,000 cold requests an hour, each for one site's 28,000 fields.
Each row is 150 s after expiry has begun. The targets are those for 500,000 an hour, less the 0.06 s of a link that these runs lack: 0.19, 0.54 and 1.9.

| Disks | Requests are for | Point p50 | p99 | Disks' time: mean; busiest |
| --- | --- | --- | --- | --- |
| Models, the worse of two runs | Finished simulations | 0.078 | 0.14, 0.36, 0.61 | 50%; 73% |
| | All follow a running one | 0.10 | **0.21**, 0.48, 1.3 | 59%; 82% |
| Models, while one is rebuilt | Finished simulations | 0.099 | **0.20, 0.55**, 0.94 | 73%; 98% |
| Held, one on each VM | Finished simulations | 0.096 | **0.47, 0.76**, 1.6 | 80%; **103%** |
| | All follow a running one | 14 | **44% were refused, and ingest and sealing fell behind** | 75%; **102%** |

A model disk makes 150 seeks or moves 200 MB in a second, and knows nothing of the file system's own work. Its fields are small, and each byte of upkeep counts 64 times.
A held disk is flash with separate caps of 150 operations and 200 MB a second, `disk_operations: 150`, and fields of 15 MB. Its time is the sum of both shares, so a real disk could not exceed 100%.
Plain TCP gave those VMs 230 MB/s each, of which they used 32.
