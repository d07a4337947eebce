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
- Two of the log's five holders are hard disks. With all five on flash, as at first, losing the tier at once stopped the site, though its deep stripes were whole. Giving those two every entry would take most of their time, and every step would wait for them. So they are asked only when a flash holder fails or takes 0.25 s.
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
Bytes are copied on their second sweep. Copying on the first would save one pass, but a stray download of one field would then write 100 GB to flash.

[One analyst went through 1,024 steps of 0.4 MB](flash-tier/through_time.py) on six timed disks, one run each:

| | Bytes read from hard disks, for each byte downloaded | Disk seconds a GB |
| --- | --- | --- |
| Without the copies, over 256 steps | 28.2 | 584 |
| With them | 1.8 | 52 |

Most of the 52 are seeks to tables, which fields of 100 MB would spread over 250 times the bytes. By bytes alone, and with a quarter added for seeks, ten such fields a second would take 1.6% of 720 disks. That was not measured.
A site without flash has no such copies.

## The first requests

Each phase's first requests took 0.6 s, even on instant disks. It was the client: a process's first series imported Pint to tell whether its units were a rate's, and Pint imports SciPy and Dask.
That is 205 modules and 0.2 s of CPU on its own, and several generators did so at once on six cores. Plain units such as `m s**-1` are now read without Pint, and a first series takes 1 ms.
