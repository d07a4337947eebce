# Earlier capacity trials

What the manual's [capacity page](../docs/capacity.md) held before sealed storage was run on [separate machines](separate-machines.md).
These trials are of the earlier storage, in which each node kept whole copies and a time-ordered series copy of them.
The targets are those of that time. [The last section](#version-02) has the trials of version 0.2.

## The catalog at 100 million fields

These catalogs hold **entries without their data**: 100 million fields of 100 MB in 320,000
volumes on 100 nodes. They sit in three etcd members, under three gateways and 100 empty node
processes, all with TLS, on six cores of a 32-vCPU AMD EPYC VM whose load average was 12 to 33.
Each command ran once. The climate catalog's start also has six timings on a whole, idle VM of that kind.

```sh
python -m benchmarks.catalog FOLDER --seconds 180
python -m benchmarks.catalog FOLDER --shape forecast --seconds 0
```

| | Target | Climate | Forecast |
| --- | --- | --- | --- |
| Shape | | 1,000 streams of 100 variables; a million steps, each with its own expiry | 1,000 runs of the same 10,000 variables, 10 steps each |
| Planning 80,000 fields of one stream, against a catalog of 100,000 | 2x | 0.66 against 0.67 ms | 44 against 45 ms |
| A gateway's start | 10 s | 5.3 to 6.5 s | 4.8 and 6.2 s |
| Its peak memory, and that of the one that does the upkeep | 1 GB | 560 MB, 625 MB | 360 MB, 425 MB |
| An etcd member on disk, and in memory | 1 GB | 29 MB, 225 MB | 13 MB, 135 MB |
| A checkpoint | | 8.0 MB | 5.6 MB |

About 2.5 s of the climate start loads the catalog. Imports take 1.5 s, and 500 TLS handshakes with
the nodes 2 s, whatever the catalog's size. So the start would reach 10 s at about 2.5 times this
catalog, and memory 1 GB at about 1.8 times (both extrapolated).

### Requests

Medians. A stall is the longest that the gateway's event loop was held, which delays its other requests.

| Catalog | Request | Fields | Planning | `/v1/cost` | Stall |
| --- | --- | --- | --- | --- | --- |
| Climate | 80 series of one stream | 80,000 | as above | 10 ms | 7 ms |
| Climate | 8 series in each of 10 streams | 80,000 | 2.3 ms | 12 ms | 8 ms |
| Climate | 50 members, 2 series each | 100,000 | 6.9 ms | 22 ms | 9 ms |
| Forecast | 50 members, 1 series each | 500 | 0.4 ms | 15 ms | 11 ms |
| Forecast | 50 members, 160 series each | 80,000 | as above | 0.13 s | 23 ms |
| Forecast | 8 series through 1,000 runs | 80,000 | 0.15 s | 0.27 s | 27 ms |

The cost follows the series and streams that a request touches, not the catalog's size. The last two
have 8,000 series each. Listing 1,000 streams takes 30 to 90 ms, and up to 0.4 s while a new gateway
first learns them.

### Ten times the mission's commits and expiries

Three minutes each in the climate catalog, with steps expiring as fast as they came. Steps take the
gateway's own placement and commit, without the upload. The nodes lack every volume, so repair ran
at its full pace throughout, which accounts for much of the first gateway's CPU.

| | 4 steps a second, of 100 fields | 50 steps a second, of 8 |
| --- | --- | --- |
| Commit, p50 / p99 | 22 / 95 ms | 21 / 82 ms |
| Volumes, over the last two minutes | 320,040 to 320,072 | 320,152 throughout |
| The checkpoint afterwards | unchanged | unchanged |
| CPU of the gateway that does the upkeep, and of another | 23%, 9% | 27%, 11% |
| Their worst stalls | 13 ms, 12 ms | 37 ms, 20 ms |

A gateway that took over the upkeep stalled for 38 and 55 ms at worst. Hours of such load have not been run.

### What follows the archive's size

In steady state, only the first two. Expiry, reclaiming and the summaries between sites follow what
changed. A node's volumes are compared with the catalog by one digest, and listed only if that differs.

| Work | When | Pace |
| --- | --- | --- |
| A node's scrub | Always | `scrub_rate` |
| A checkpoint | After 10,000 entries, or as many as take 1 s to apply: once a minute in the second load above | 15 ms on the event loop, then 0.45 s on a thread. A pause ten times as long follows. |
| Adding up the streams' live steps | A call for status or metrics | Once a stream |
| Looking for expired steps that still take space | A gateway takes over the upkeep | Once a stream, in memory |
| Checking a node's volumes | It restarts, or returns from silence | 100 a second: 100 s for 9,600, and 53 minutes if the whole site restarts, by arithmetic |

A gateway that takes over the upkeep asks each node what is unsettled. With 1,000 real volumes on six
nodes, it had nothing left to check 0.4 to 0.8 s after the other was killed, in three runs of
`PYTHONPATH=. python journal/earlier-capacity/catalog_take_over.py FOLDER`. That was not run at 320,000, whose nodes are empty.

## On separate machines

Three sites of AMD EPYC VMs with 4 GiB a core, with TLS, tokens and etcd, and 60 ms round trip, 0.1%
loss and MTU 1500 between sites. Gateways have a VM of three cores each (one of the 48 nodes' had four), and the analysts'
VMs stand at the sites. Each site is offered 40 fields a second, which expire after 20 s.

- **The grid is HEALPix nside 32**, to fit the disks, in [the layout of true-size fields](#the-layout-of-true-size-fields).
  Requests have their full size: 87,656 fields, and 1, 125 or 1,000 cells. The archive is ten times one request's fields.
- **Nodes share VMs** of two or three cores: one each at 12 nodes, two at 48, and four to nine at 300, which took 40 VMs.
  Some etcd members share one too. A VM is a failure domain.
- **The network is a tunnel** that uses the VMs' own cores, and carries about 0.5 Gbit/s a VM where the targets
  assume 10. Processors differ by up to 2x between VMs.
- **Each row is one run**, of 60 s unless stated. With so few full basins, their p99 is the slowest one.

```sh
# On each analysts' machine. See benchmarks/README.md.
cubelake bench mix URL --ca ca.pem --oracle DIR --site SITE --rate 500000 --ingest 40 \
    --generators 15 --generator K --seed 7 --start-at TIME --records K.json
```

Waits are in seconds. The targets for p99 are 0.25, 1 and 5 at the mission's 50,000 requests an hour,
and 1, 2 and 10 above that. Bold misses them. No request was refused or wrong. CPU is a share of the whole VM, with the tunnel.

| Nodes, gateways, commit | An hour | Requests | Point p50 / p99 | Small p99 | Full p99 | Busiest gateway; node or member |
| --- | --- | --- | --- | --- | --- | --- |
| 12, 3, e8bb7a2 | 50,000 | 831 | 0.13 / **0.37** | **1.40** | 3.1 | 32%, 14% |
| | 75,000 | 1,278 | 0.14 / 0.43 | 1.12 | 5.1 | 40%, 16% |
| | 90,000 | 1,510 | 0.18 / 0.70 | **2.14** | 4.8 | 51%, 22% |
| 48, 12, e8bb7a2 | 50,000, for 120 s | 1,608 | 0.11 / **0.40** | 0.89 | 3.2 | 17%, 23% |
| | 300,000 | 4,939 | 0.14 / 0.39 | 1.81 | 5.9 | 41%, 41% |
| | 360,000 | 6,046 | 0.18 / 0.80 | **2.54** | **11.6** | 55%, 48% |
| 300, 30, 50a9eb8 | 50,000, for 120 s | 1,639 | 0.13 / 0.248 | **1.20** | 3.4 | 20%, 29% |
| | 500,000 | 8,335 | 0.16 / 0.46 | **2.19** | 7.8 | 44%, 49% |
| | 500,000, page caches dropped every 2 s, for 45 s | 6,161 | 0.16 / 0.45 | 1.66 | 6.4 | 42%, 46% |

The CPU figures at 300 nodes lack three of the gateways.

- **At 300 nodes and 500,000 an hour, points and full basins meet the targets, and small basins are on the line.** Their p99 was
  2.19 s in the first minute at that rate, and 1.4 to 1.7 s in five later spans of 45 to 60 s: the last row, and two in each
  run with faults. Shorter spans of those runs reached 2.5 and 3.1 s.
- **At 50,000 an hour, points just meet theirs, and small basins miss by 20%.** Such a basin is 13 MB from other sites and more to
  the client, through those tunnels. At 10 Gb/s [on one machine](earlier-figures.md#over-real-tcp) all three are met.
  The rows for 12 and 48 nodes predate a [mend](long-links.md#a-fresh-start-that-kept-four-packets) for points on quiet connections.
- **Four times the gateways and nodes held four times the rate**: 75,000 and 300,000. Had 12 nodes held all but
  90,000, that would still be 83% of linear. The target is 80%.
- **A request makes 11 calls to nodes on average at 12 nodes, 16 at 48 and 20 at 300**, the batches of basins included.
- **Gateways set the limit**, at about 25,000 requests an hour each on these tunnels. Each relays about 6 MB a request.
- **With caches dropped, the nodes read 2.7 GB/s from their disks**, the scrub included, and no wait grew. The VMs' hosts
  may have cached those reads.
- **Ingest kept up only in part.** A site's one writer sends a step every 0.2 s, and waits for each. From the same site, a step
  took 0.06 s at 300 nodes and 500,000 an hour. The other two writers stood across a link, took 0.18 to 0.21 s, and fell up to 15 s behind.

### Faults at 300 nodes and 500,000 requests an hour

One run of 205 s, with gateways of commit b4fe121. The [promise check](../docs/promises.md) ran beside it, and found no promise
broken in its 21,291 calls; it did not inspect the disks. No answer of the mix was wrong or partial. A fault may double the targets, to 2, 4 and 20 s.

| Fault | Point p99 | Small | Full | What happened |
| --- | --- | --- | --- | --- |
| A VM with nine nodes and 315 volumes is destroyed; the next 60 s | 0.45 | 1.7 | 5.5 | Nothing refused. One step waited 3.6 s. All copies were back after 40 s, 30 of them `repair_after` |
| Such a VM's cache is dropped, and its disk held to 20 operations and 1 MiB a second; 60 s | 0.42 | 1.6 | 5.5 | Nothing refused. Four steps waited 7 to 12 s, so that site's writer **fell behind** |
| A site is cut off for 20 s | | | | Every request needs it, so 2,695 were refused: half within 1.0 s, all within 5.6 s. The last was due a second after the healing |
| From 4 s after the healing, for 25 s | 0.87 | **4.9** | 15.2 | From 10 s after it: 0.62, 2.2 and 5.2 |

An earlier run of these faults failed the check on progress: see the [journal](scaling-out.md#a-machine-with-nine-nodes).

### Power loss

One run of the [promise check](../docs/promises.md), of commit b4fe121, with `--seed 7 --seconds 340 --analysts 12`, TLS and the same links.
Each site had four nodes on two-core VMs, and three etcd members on three-core VMs, two of which also ran a gateway.
A cut kills every process on a machine and drops its unsynced writes. They are started again 2 to 4 s later.

| Faults in five minutes | Calls | Steps | Verdict, with every node's disk inspected |
| --- | --- | --- | --- |
| 27 cuts: 14 of one machine, 6 of a site, 6 of all 12 nodes, 1 of all gateways and members. 15 partitions of 5 s | 26,639 | 6,140 | Passed |

No saved field was lost or short of copies, and the longest call took 20 s. No log held a traceback or a report of damage.

The cuts are simulated. They spare direct writes, tear no 4 KiB block, and keep new file names once any file is synced.
So the run's 38 writes of large fields, and its syncs of folders, could not have shown a missing sync of that data.

## The layout of true-size fields

With 100 MB fields each variable has volumes of its own, of about 340 steps, so the main request lies in about 270
volumes. Two settings give small fields that layout. Three sites of 100 nodes and one gateway ran on one 32-vCPU
AMD EPYC VM, with the embedded catalog, **undelayed links, no TLS and everything in memory**. Ranges are over three runs.

```sh
cubelake up lake --nodes 100 --gateways 1 --detach --setting scrub_pause=3600 \
    --setting volume_bytes=6500000 --setting lane_step_bytes=4096
cubelake bench load lake --nside 32
cubelake bench once lake --runs 7 --seed 1
cubelake bench mix lake --seconds 30 --seed 2 --rate 200000
```

| | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| Nodes touched, of 300 | 16 | 36 | 45 to 48 |
| Calls to them | 16 | 44 to 45 | 121 |
| Alone, median, ms | 16 to 22 | 56 to 84 | 220 to 297 |
| p99 at 50,000 an hour, ms | 76 to 105 | 73 to 146 | 228 to 323 |
| p99 at 200,000 an hour, ms | 146 to 296 | 176 to 627 | 446 to 1,320 |

No request was refused or wrong. At the higher rate a request took 22 to 34 ms of CPU on the gateways and 37 to 56 ms
on the nodes, with the heartbeats and idling of all 303 processes.

## True-size ingest

One site on AMD EPYC VMs, with TLS, three etcd members and three copies. Each node had two cores and 23 GB of
disk. Gateways had two or four cores, and the tunnels between VMs (MTU 60,000) let each send about 400 MB/s.
Fields of 99 MB (nside 2048) expired as fast as they came, and got their series copy. Meanwhile the same nodes served the
mix at 50,000 requests an hour, over 87,656 fields at nside 32, and 10 points a second from the large fields.

```sh
# On each of two writers' machines: the first column, then the second
python benchmarks/true_size.py URL --ca ca.pem --run-steps 18 --writers 2 --seconds 240 --window 58
python benchmarks/true_size.py URL --ca ca.pem --run-steps 18 --writers 4 --seconds 300 --window 100 --rate 120
```

| One run each | 3 nodes, 5 gateways | 6 nodes, 3 gateways |
| --- | --- | --- |
| Saved in the second half, MB/s | 152 | 210, of 240 offered |
| On each node | **152** | 105 |
| A step of one field, p50 / p99 | 2.5 / 3.7 s | The writers fell behind |
| Series copies built, for each field written | 0.86 | 0.79 |
| The busiest node and gateway, CPU with the tunnel | 65%, 50% | 59%, 41% |
| A node's disk, MB/s written and read | 330, 178 | 207, 105 |
| Points in the large fields, p99 | 0.20 s | 0.15 s |
| The mix, p99 (allowed 0.25, 1 and 5 s) | **0.27**, 0.81, 2.8 | **0.27**, 0.98, 4.2 |

Every value read back was exact, nothing was refused, and the series copy's backlog stayed level. The fields that got no
copy were in runs that were cut short, or began to expire before their build. Each writer waits for its step to cross
the tunnels twice, and that set both rates: no node or gateway was saturated. More writers would need a longer window than the disks hold.

**For 4 GB/s, by extrapolation: 80 such nodes**, each taking 152 MB/s. The mission's 100 would take 120 each. On these
tunnels it needs 35 to 60 gateways: one took 117 MB/s when its link was full, and 70 in the second run. A gateway sends
three times what it takes. On a faster network its one receiving core is the limit, at about 650 MB/s by its CPU, so seven gateways.

With sealing, a GB takes **about 18 CPU seconds over the site, where the aim is 10**: 8.3 to save and 10.1 to seal (medians of three).
With OpenSSL 3.5 in place of 3.0 it took 15.5, in one run. That is the workload of `benchmarks/ingest_cpu.py`, with TLS, one gateway
and six nodes on one busy 32-vCPU AMD EPYC VM. The [journal](ingest-cpu.md) says where it goes.

## Extrapolated to 10 PB, 8 sites and 1,000 nodes

Nothing in this section was measured. The catalog's own limit is [above](#the-catalog-at-100-million-fields).

| | By arithmetic |
| --- | --- |
| Disk | [Sealed](sealing.md#the-first-measurements) as 10+3, about 1.45 times the fields: 14.5 PB, or 145 TB on each of 100 nodes. |
| Nodes that a request touches | As copies, one or two for each series at a site, whatever the site's size. About 10 for eight 30-year series, in a [simulated](placement.md) site of 256,000 volumes; 19 once every node has been replaced. |
| Cold reads | With the series copy, a point needed two disk reads in each of 256 volumes or more: over 70,000 a second at 500,000 requests an hour. That calls for flash. |
| Repair | See [sealed storage](sealing.md#the-first-measurements). |
| Scrub | One pass over a node's 145 TB in [21 days](../docs/sealing.md#repair) reads 80 MB/s. |
| 1,000 nodes | A gateway talks to its own site's nodes only, on five connections each. Eight sites of 125 are close to the 100 that were run. One site of 1,000 would give each gateway 5,000 connections and 2,000 heartbeats a second. |
| 8 sites | Every request asks every site unless it names one, so each site plans the whole federation's requests, and the slowest of seven links sets the wait. |

**The first thing to break is likely the disks, under cold reads.** Every run above read from memory or from a VM's disk, whose
host may cache, and 10 PB cannot. A place's sealed series is also read from one node, so a few popular ones load those nodes and not the site.

## Version 0.2

These trials are of sealed records, before cubes. [Separate machines](separate-machines.md) has every run and its commit.

- The machines are AMD EPYC VMs of four cores, with TLS and etcd. Their hosts are shared, and may cache reads.
- **Their network is slow**: about 280 MB/s into each VM, less at MTU 1500, and 4 ms for a call within a site. The targets assume 10 Gb/s.
- Each figure is one run, of two minutes at most unless stated, with every answer checked. None was wrong. **Bold** misses a target.
- Waits are in seconds. "p99" gives points, small basins and full basins, of which a run has few. The targets are 0.15, 0.4 and 1
  at 50,000 requests an hour, and 0.25, 0.6 and 2 at 500,000. A fault may double them.

The settings `volume_bytes=6500000` (24000000 at nside 64) and `lane_step_bytes=4096` give small fields the layout of 100 MB ones,
in which a request lies in about 270 volumes. The [benchmarks](../benchmarks/README.md#on-several-machines) run on each analysts' machine:

```sh
cubelake bench load URL --site SITE --oracle DIR --nside 32 --archives 4
cubelake bench mix URL --site SITE --oracle DIR --rate 50000 --ingest 40 --generators 3 --generator K --start-at TIME
```

### Three sites

The links have a 60 ms round trip, 0.1% loss and MTU 1500. Each site is sent 40 small fields a second, except in the first row. No request was refused.

| Nodes | Requests an hour | Point p50 | p99 |
| --- | --- | --- | --- |
| 12 | 50,000, points alone | 0.085 | 0.14 |
| 12 | 50,000 (aim for points: 0.085 and 0.16) | **0.090** | **0.33, 1.2, 5.7** |
| 300 | 50,000 | 0.11 | **0.22, 1.0, 3.4** |
| 300 | 500,000 | 0.17 | **0.54, 3.8, 17** |
| 300 | The same, in the minute after a VM was destroyed | 0.19 | **0.89, 5.7, 13** |

The 12 nodes and their three gateways had a VM each.

The 300 nodes shared 40 VMs, each with a gateway, and 15 with analysts too. Within a site the MTU was 9000. The destroyed VM had seven nodes,
whose shards were rebuilt 37 s later, 30 of them `repair_after`. Writers fell up to 18 s behind.

### Cold disks

These runs are of version 0.2. One site of 14 nodes and four gateways held 52 GB of shards at nside 64. Each node was left 1.3 GB of memory, so the archive was three times
their memory and five times their page cache. Disks were held to 2,000 operations a second, and scrub was slowed to 0.1 MB/s.

| Requests an hour | Point p50 | p99 | Busiest disk, reads a second |
| --- | --- | --- | --- |
| 50,000 | 0.033 | 0.13, **0.62, 3.4** | 430 |
| 150,000 | 0.049 | 0.23, **1.7, 5.0** | 1,100 |
| 200,000 | 0.063 | **0.35, 2.0, 5.9** | 1,400 |
| 250,000: not held | 0.15 | **0.78, 11, 26** | 1,900 |

A point on emptied caches made 277 disk reads (aim: 300), over 76 requests.

#### Lost nodes

The same site, at 30,000 requests an hour.

| | Point p50 | p99 |
| --- | --- | --- |
| No fault | 0.031 | 0.10, **0.61, 1.7** |
| One node destroyed, before repair | 0.048 | **0.40, 2.3, 2.1** |
| Without its first 4 s | 0.048 | 0.17, 0.63, **2.1** |
| During its repair: 3.9 GB in 34 s | 0.081 | 0.26, 0.61, none asked |
| Three more destroyed at once, before repair | 0.089 | **1.5, 3.3, 3.0** |
| During resealing as 6+3: 104 s | 0.26 | **2.1, 2.0, 6.1** |

No request was refused. The largest node peaked at 575 MB.

### True-size ingest

```sh
## On each of eight writers' machines
python benchmarks/true_size.py URL --writers 14 --run-steps 5 --window 70 --seconds 100 --start-at TIME
```

One site of 29 nodes and two gateways took **1.46 GB/s** of 99 MB fields (aim: 4), over the run's second half, with sealing and expiry keeping up.
That is 50 MB/s a node. Beside it, 50,000 requests an hour had a p99 of **0.24, 2.4 and 6.7**.

The network was the limit. Nodes receive at least 4.3 bytes for each one saved, and were taking in 250 MB/s each. They used 1.1 cores each.
Fields go straight to nodes, so the gateways carried none of them. By extrapolation, 4 GB/s needs 80 such nodes.

| CPU seconds a GB over the site (aim: 10) | Saving | Sealing | Both |
| --- | --- | --- | --- |
| Zen 5, six nodes, two runs | 3.7 | 5.7 | 9.0, 9.8 |
| Three nodes | 3.7 | 7.2 | **10.9** |
| Six nodes, writers that reach only the gateway | 4.9 | 6.1 | **11.0** |
| Zen 3, six nodes, median of three | 7.1 | 7.6 | **14.8** |

That is `benchmarks/ingest_cpu.py --steps 14` with TLS, on one 32-vCPU VM, which was busy but for the last row.

## Version 0.3

Each disk had a node of its own. [The whole load](the-whole-load.md) has the later trials.

### Three sites

300 nodes and 39 gateways shared 39 VMs of eight cores, in the true-size layout, cold, with ingest and a running simulation. The links had a 60 ms round trip, 0.1% loss and MTU 9000.
[The journal](../journal/separate-machines.md#300-nodes-in-the-true-size-layout) has the method.

| Requests an hour | Point p50 | p99 |
| --- | --- | --- |
| 50,000 | 0.13 | **0.24, 1.6, 6.0** |
| 500,000, the worst 10 s of 40 | | **0.46, 2.2, 7.2** |
| 500,000, after one VM lost power for 8 s | 4.2 | **Up to 71 s, and 2% refused. It did not recover under load** |

### Hard disks

```sh
cubelake bench load LAKE --oracle DIR --years 10       # with `cubelake bench settings`; then restart without them
python benchmarks/true_size.py LAKE --nside 1024 --writers 8 --rate 70 --run-steps 32 --window 600 --seconds 400 &
cubelake bench mix LAKE --oracle DIR --rate 50000 --running 0 --identities 500
```

One site had 14 nodes of four cores, and a VM of eight for two gateways and all clients. Each request was for 27,800 merged fields in the
[true-size layout](../benchmarks/README.md#the-true-size-layout), and the page cache was emptied five times a second. Meanwhile, 15 MB fields were saved and sealed at 70 MB/s, but seldom merged.

The disks were flash, held to 150 operations and 200 MB a second. Such a disk serves 15 operations at once, and then stops for 0.1 s. The archive was
loaded with `disk_operations`, so its stripes were [placed](../docs/architecture.md#placement) as on real hard disks. Runs took 30 to 120 s, and had up to 30 full basins.

| Requests an hour | Settings | Point p50 | p99 |
| --- | --- | --- | --- |
| 50,000 | Default | 0.10 | **0.44, 1.3, 1.5** |
| 50,000, the worse of two runs | `disk_operations: 150` | 0.040 | **0.21, 0.85, 1.7** |
| 100,000: not held | The same | 0.12 | 3% were refused |
| 15,000, with one simulation running and no other ingest | The same | 0.060 | **0.81, 1.5**, 0.64 |
| 25,000, likewise | The same | 0.21 | **4.3, 3.9**, none asked |
| 10,000, on version 0.2 | Default | 0.39 | **9.1, 1.8, 4.3** |
| 25,000, on version 0.2: not held | Default | 2.4 | **8.4, 8.0, 36** |

Model disks that take 7 ms for every read give a p99 of 0.08, **0.54** and **1.5** at 50,000 an hour. No real hard disk was timed.
[The journal](../journal/sharing-disks.md) has the model, and runs beside 100 MB fields.

A point seeks to each of a running simulation's newest steps, unless nodes have them [in memory](../docs/disks.md#open-steps-in-memory). With 20 simulations on three disks and a cold page cache,
a point in about 20 such steps takes 2.4 to 3.1 seeks. At 50,000 an hour that is 18 to 26% of the busiest disk's time, by counts on small fields that are scaled to 100 MB ([method](../journal/open-steps-in-memory.md)).

On three sites of 13 machines with 8 modelled hard disks each, a point makes 7 or 8 calls to nodes, or 11 while one of its simulations is running ([method](../journal/shard-placement.md#calls-on-real-nodes)).

### One variable at its real size

```sh
python -m benchmarks.deep_stripe write URL --jobs 11 --job K      # then `merge URL` and `read URL`
```

Eleven jobs side by side wrote 1,024 steps of 101 MB to one site of 24 nodes with 24 GB of flash each, in 14 minutes. Sealing kept up. The 34 shallow stripes
then merged into one, with shards of 10.6 GB, in 525 s. That is 200 MB/s through one node, which its network allows. No process took over 1.5 GB, and a shard's tables take 21 MB a TB.

| Cold, median and worst wait | Point | 125 cells | 1,000 cells | Europe in one step | One field | Eight fields |
| --- | --- | --- | --- | --- | --- | --- |
| All nodes up | 0.020, 0.11 | 0.041, 0.055 | 0.085, 0.12 | 1.3, 1.5 | 7.4, 8.9 | 30 |
| Three data shards' nodes killed, during repair | 0.016, 0.074 | 0.028, 0.13 | 0.097, 0.26 | 1.8, 1.9 | 22, 23 | 65 |

Series are 30 and 15 requests over all 1,024 steps, and maps and fields three.

| Saving, sealing and merging (aims: 15 and 6.5) | CPU seconds a GB | Writes of each byte |
| --- | --- | --- |
| [`benchmarks.write_path cost`](write-cpu.md): 14 nodes of one busy Zen 5 machine, with TLS, two runs | 13.9, 14.3 | 5.5 |
| The trial above, with TLS, before sealing was done in memory. It also moved 124 GB of shards to even out its small disks | **50** | **7.9** |

### The catalog at 100 million fields

`python -m benchmarks.catalog FOLDER --seconds 60`, on one VM of eight cores. The entries have no data: 320,000 volumes on 100 empty nodes, as version 0.2 made them.
Volumes of 32 steps are 780,000 for runs of 256 variables, and take [1.7 times the memory](merging-by-copying.md#the-catalog-paid-for-shallow-volumes).

| | Aim | 1,000 climate streams | `--shape forecast`: 1,000 runs |
| --- | --- | --- | --- |
| Planning 80,000 fields, and in a catalog of 100,000 | At most twice | 1.8 and 1.8 ms | 115 and 106 ms |
| A gateway's start, twice | 10 s | **10.3**, 8.9 | 7.5, 5.8 |
| Its peak memory | 1 GB | 710 MB | 550 MB |
| An etcd member on disk, and in memory | 1 GB | 28 MB, 210 MB | 20 MB, 130 MB |
| A commit's p99, at 4 and 50 steps a second | | 50 and 170 ms | |

### Power cuts on nine machines

The [promise check](../docs/promises.md) ran for 220 s with `--seed 3251`, TLS and its short timers. Each of three sites had six nodes, two gateways and three etcd members on three VMs.
A cut kills a VM's processes and drops its unsynced writes, though not direct ones. Eleven struck one or two VMs, a site, or all nine.

The check passed. In 27,843 calls and 6,521 steps, no answer was wrong. On the 18 disks no saved field was lost or short of copies, and dead ones were freed.
[The journal](separate-machines.md#power-loss) has every run.
