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
- Whether a site has a tier follows from its config, and not from which disks are up or draining. Otherwise one drain at a small site would send deep stripes onto flash.
