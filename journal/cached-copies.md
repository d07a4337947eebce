# Cached copies of whole fields

## The problem

A sealed field is spread through its stripe. [Its layer](layers.md) of 32 steps must be read and decoded, so 100 MB cost 3.2 GB of reading and 14 s of CPU. In a deep stripe, hard disks also read through the other layers.
The aim was 1 s on flash and 2 s on a hard disk, for fields that a site chooses. A plain copy needs 0.5 s of a hard disk's transfer, and 0.17 s for 25 seeks, since its reads give way to others every 4 MiB.

## The options

Only the last was built. The others were rejected by reasoning, and were not timed.

| Option | Why, or why not |
| --- | --- |
| Leave one disk among the sealed volume's holders in the catalog | Routing, repair, the count of missing copies and clean-up all take a holder for a copy that matters. Each would need an exception, and one that was missed could lose data |
| A cache on gateways, filled by reads | The first analyst still waits, at each gateway. Gateways have small disks |
| Nodes fetch the chosen fields into files named by their digests | It can refill itself. But it reads and writes each field once more, and after a quick seal it must read the stripe, which is the cost to be avoided |
| **When a stripe replaces a volume's copies, one node moves its copy into another folder** | No byte is copied, and nothing that judges safety knows of it. It cannot refill itself |

## Why it cannot give a wrong answer

The catalog has no digest of each field, but the stripe has. So the gateway first asks the stripe for the digest at the address that the request resolved to, and the cache sends only bytes that it has just hashed to that digest.
A correction has another address, and a hidden or expired field has none, so nothing needs invalidating. The copy's own table is used only to find the bytes: a test puts another volume's sound files in its place.
This costs one small read, and means that the cache is useless while the stripe cannot tell the digest.

Gateways learn who has what from a digest in each disk's heartbeat, and fetch its list when that changes. A stale list costs only time. No record or format of the catalog changed.

## Room

The cached bytes count as free. Every write first measures the disk's room, so the cache gives way in that one place. It keeps to half of the empty room, because a seal's scratch file and other programs write between two measurements.
It drops whole volumes, the oldest first. One that is larger than the budget goes before any other, or it would empty the cache and then go too.
The janitor trims a copy when steps of its volume expire, or when the edge of `newest` passes through it. It looks at each cached volume every 5 s, which has not been timed at a full site.

## Measured

`python benchmarks/whole_fields.py FOLDER --steps 32 --repeats 1 --only One`, with and without `--cached` in turn, on 14 nodes with TLS. Every answer was checked.
The machine had 32 vCPUs at a load of 25 to 40, and one disk. A modelled hard disk makes 150 seeks or moves 200 MB a second, and other work takes 30% of its time.

| Seconds for one cold field of 100 MB | From a stripe of 32 steps | Cached | Target |
| --- | --- | --- | --- |
| Flash | 2.80, 2.76, 2.79 | **0.54, 0.46, 0.51** | 1 |
| `--hard-disks` | 5.05, 5.14, 5.32 | **1.32, 1.25, 1.24** | 2 |
| The servers' CPU | 13 to 17 | 0.35 to 0.49 | |

A deep stripe of such fields needs 100 GB, and was not built. The cached read does not depend on the depth, apart from finding the digest.

One volume's cache is on one disk. So 16 consecutive fields took 3.5 s on flash and 15 s on a hard disk, and eight analysts with a field each took 4.6 s and 8.7 s.
The stripe shares one decoding among neighbouring steps, so the cache gains least there. We did not time those two cases without it.

## Do whole fields crowd out series?

Nothing was added for this: [the disk's queue](sharing-disks.md) keeps half of its depth for small answers. `--only Points` times another analyst's points, in a process of their own, during eight downloads. Each run has only 30 to 130 points.

| The downloads | Runs | Median ms, alone and beside them | p99, alone and beside them |
| --- | --- | --- | --- |
| 6 MB each, from 1,024 steps on hard disks (`--nside 512 --steps 1024`) | 3 | 15, and 41 to 44 | 43 to 71, and 115 to 122 |
| 100 MB, from 32 steps on hard disks | 2 | 16 to 21, and 38 to 45 | 67, and **369 to 374** |
| 100 MB, from 32 steps on flash | 1 | 7, and 24 | 17, and **216** |
| 100 MB, cached on hard disks | 3 | 17 to 20, and 18 to 31 | 47 to 68, and **197 to 229** |
| 100 MB, cached on flash | 3 | 7 to 11, and 14 to 21 | 11 to 40, and 145 to 167 |

No point was refused, and none took 0.5 s. But beside eight fields of 100 MB, the slowest miss the main job's 0.15 s.
Much of that remains with a cache on flash, and goes with small fields. So we suspect the one gateway that relays 800 MB, or the busy machine, more than the disks. That was not established.

The first trial showed points of 1.4 s. It had sent them from the downloading client's own process, with its token.

## Under faults

`tests/simulation/cache_scenes.py` has a scene for each rule of the manual. Six seeds of the fault simulator (1 to 6, for 40 s) also kept every promise with the rules `{newest: 50}` and `{keys: {param: 2t}}` added to its settings.
In seed 6 the cache served 612 fields, and caught two damaged ones. The usual runs of the simulator have no cache.
