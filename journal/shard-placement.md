# Shards follow a ring of machines

## The problem

A family's stripes kept the same 13 disks, and on hard disks each stripe started at another of them. At a site of 60 machines with 12 disks, that fails three ways.
A point calls a machine for nearly every stripe. A popular running series has only 13 disks. And a lost disk's stripes have few partners, and all of a family's go to one taker.

A node now serves all its machine's disks in one call. So a series should lie on many disks of one machine.

## The rooflines

- **Calls.** A request for two runs needs one at each site, at best. But a run must write to all 60 machines, so with 13 shards a region of its 64 families lies on 4.6 of them.
- **The busiest disk** has at least one shard of the most popular stripe. That takes about 4% of its time if the top pair of runs gets 22% of 500,000 requests an hour.
- **A rebuild** reads 10 bytes, and writes and reads back one. For a disk that is 88% full that is 294 GB on each of 719 disks, in shards of 41 GB.

## The options

`benchmarks/placement/full_site.py` fills 720 disks with the lake's own code, with 20 runs at once and four deep stripes for each series.
Figures are for one site. They are medians of 20 draws of what is popular, or of ten lost disks, with the worst in brackets. Each loser is a patch in [shard-placement/](shard-placement/).

| Rule | Machines for a point; if it is running | Reads, % of the busiest disk | The same, all cities in one region | Disks' fill, % | Rebuild, GB at the busiest disk | Four disks lose data one time in |
| --- | --- | --- | --- | --- | --- | --- |
| 13 disks for a family (238e1e2e) | 24.0; 43 | 76 (119) | 77 (116) | 78 to 91 | 1,066 (1,271) | 1,900 |
| `scattered`: each stripe anywhere | 23.5; 48 | 21 (28) | 39 (60) | 81 to 91 | 410 | 650 |
| `machines-of-a-family`: 13 random machines | 7.7; 11.4 | 19 (23) | 36 (46) | 79 to 91 | 390 (410) | 650 |
| `arcs-of-the-site`: a region has the same machines in all runs | 4.2; 5.1 | 26 (35) | 92 (134) | 79 to 91 | 410 | 650 |
| **A ring that each run turns its own way** | **5.8; 7.5** | **20 (24)** | **46 (64)** | **82 to 91** | **410** | **650** |
| The same, but `random-in-the-arc` | 5.8; 7.4 | 22 (26) | 49 (68) | 82 to 91 | 410 | 650 |
| The same, but a rebuild's `sources-in-turn` | | | | | 697 (738) | |

Longer series are harder. Each cell has the machines for a point, and the busiest disk's share in both ways:

| | 238e1e2e | `machines-of-a-family` | Ring |
| --- | --- | --- | --- |
| All 30 years at one site (`--run-stripes 11`) | 44; 132%, 145% | 8.5; 35%, 58% | 5.8; 36%, 73% |
| Only four runs fit (`--at-once 1 --run-stripes 100`) | 37; 335%, 684% | 18.4; 73%, 131% | 8.9; 73%, 172% |

The ring won: it makes a quarter to a half fewer calls than `machines-of-a-family`, and on the design's mix its disks are as cool. That rival is better where most analysts ask for one region.
Upkeep needs about 55% of each disk besides, so neither rule bears the second row at 500,000 an hour, and the ring does not bear one region's cities at that rate.

The ring needs no record. A machine that reboots is passed over and then used again, and stored stripes stay where they are. No two shards share a domain, as before.

**Four failures.** Three times as many sets of four disks now share a stripe. But three more disks must fail during the first one's rebuild, whose busiest disk has 2.6 times less to do.
At equal rates, and for independent failures, loss is thus about six times rarer. For disks that fail at the same moment it is three times likelier.

## Calls on real nodes

`benchmarks/placement/on_hard_disks.py calls`: 13 machines of 8 disks a site, eight series, every answer checked. Each row is one load. The last column is one request.

| | Point | 125 cells | 1,000 cells | Point, with one run still written |
| --- | --- | --- | --- | --- |
| One site, 238e1e2e | 21.8 | 70 | 166 | 33 |
| One site, first attempt | 5.4 | 10.7 | 72 | 11 |
| A deep stripe ignores shallow ones | 4.7 | 9.7 | 67 | 10 |
| So does a small one | 3.2 | 7.5 | 59 | 10 |
| **The same on three sites** | **8.0** | **17** | **145** | **18** |

The model had not shown the first two faults. A bulk load has a hundred shallow stripes waiting to merge. They used up the machine's disks,
so the stripes that stayed were pushed round the ring, and a leftover of four steps then cost a call for ever.

### Open steps

A running simulation's open steps cost three calls for each lane, since their copies share the seeks. Asking only one copy would save two of the three, and treble the seeks of the disks that are already the busiest.
So a new volume now prefers the machines that have its run's other lanes, and takes another of their disks. With that change alone, the last cell above fell from 18 calls to **11**, against a target of 12. The roofline is the 7.1 of that load's sealed stripes, and three.

The preference ends at a disk with more than its share of the open volumes, and at a machine with eight more than its share. Otherwise one run of 64 lanes would send all its 4 GB/s through three machines.
So 11 holds for the benchmark's run, which has few lanes. Eight variables that lie far apart among 64 lanes still cost up to 24 calls if that run is alone on its site.
The price is that a run of up to about nine lanes writes through three machines' links, where it used up to 27. That was not timed. Flash keeps the old rule, since a request calls only one copy there.

## The rebuild

The janitor counts the bytes that it has given each disk. The idlest disk takes a shard, and the idlest ten of twelve are read.
It names the other two as slow, which nodes of earlier releases understand too. Choosing the sources alone took 697 GB to 410.

Rebuilding on the lost disk's own machine would keep series together, but would draw 176 TB through one link: 16 hours at 25 Gbit/s. So one shard in 720 costs an extra call until it expires.
The replacement disk is filled from its own machine.

`on_hard_disks.py rebuild` loses three disks in turn. Each disk is modelled, 55% of its time goes to other work, and eight cold points arrive a second. The machine's load was 70 to 100 on 32 cores.

| | MB/s at the busiest disk | A point's median in ms: with the disk gone; during the rebuild |
| --- | --- | --- |
| 20 machines of 2 disks, 238e1e2e | 52, 38, 108 | 60 to 100; 80 to 100 |
| Not paced | 26, 23, 38 | 90 to 100; 110 to 130 |
| **Paced** (two runs) | **20, 19, 21, 19, 34** | 60 to 100; 90 to 100 |
| 18 machines of one disk, 238e1e2e | 42, 39, 59 | 110 to 150; 130 to 150 |
| Not paced | 37, 42, 50 | 60; 80 to 130 |
| **Paced** | **21, 30, 32** | 70 to 90; 90 to 140 |

At 19 to 34 MB/s, 410 GB take **3.3 to 6.0 hours**. That is for a 20 TB disk that is 88% full, and it is scaled from rebuilds of only 120 to 160 MB, which last 4 to 7 s.
Such short runs are noisy: 108 MB/s is more than a disk should have left. At 38 to 59 MB/s, the 1,066 GB of 238e1e2e would take 5 to 8 hours, and the 3,362 GB of long runs 16 to 25.

**The pace shows no clear gain here.** It holds repair to a quarter of a hard disk that analysts have used in the last ten seconds, and a disk asks for one batch at a time.
We built it after points had slowed from 0.26 to 1.19 s, but that did not recur once the benchmark's client was no longer overloaded.
It stays for what this benchmark cannot show. At the full site 430 rebuilds run at once, and would fill every disk's queue for hours, on equal terms with sealing.
Here the other work cannot be displaced, so that cost is hidden. A stripe that has lost two shards is not paced.

## Left open

- A whole machine needs 3,690 GB at the busiest disk, which is 34 hours at that pace. Its stripes have two parity shards left meanwhile.
- Adding a machine shifts the ring by up to one machine, so a running series may call one more. Nothing gathers stored stripes.
- The model has no open volumes, and no queues. It gives shares of a disk's time, and no waits.
