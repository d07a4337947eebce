# Sealed storage on separate machines

Sealing had been timed on one machine only, where disks are fast and calls between nodes are free. These are all the runs on VMs,
the bad ones too. [Capacity](../docs/capacity.md) has the last of each kind, and the method. Each row is one run, with TLS and etcd, and
every answer checked. Waits are in seconds. "p99" gives points, small basins and full basins; a minute has so few basins that theirs is
the slowest or nearly so.

## What the machines allow

| | Measured |
| --- | --- |
| A health check from a client to its own site's gateway | 4.6 ms, so every call within a site costs about 4 ms |
| One plain TCP flow between two VMs, MTU 60,000 | 35 to 215 MB/s |
| Into each of 14 VMs, when all send to four others | 160 to 380 MB/s, 280 on average |
| A direct write to a VM's disk | 2.0 GB/s |

The VMs also drop idle pages from their cache, so a "warm" node still read its disk 5 to 30 times a second. One of the first twelve
lost a quarter of its time to its host's other tenants.

## Cold disks: hedges brought a busy site down

Fourteen nodes held 52 GB of shards, with 0.8 GB of page cache each and disks held to 2,000 operations a second.

| Commit | An hour | Point p50 | p99 | Disk reads a request | Each disk, a second |
| --- | --- | --- | --- | --- | --- |
| 31f64ba, points alone | 150,000 | 0.041 | 0.11 | 237 | 700 |
| 31f64ba, small basins alone | 3,000 | | 0.95 | 1,660 | 130 |
| 31f64ba, while a scrub read 20 MB/s | 50,000 | 0.056 | 0.62, 4.8, 9.8 | 736 | 720 |
| 31f64ba | 50,000 | 0.047 | 0.21, 1.2, 3.4 | 466 | 440 |
| 31f64ba | 100,000 | 0.45 | 1.9, 23, 36 | 831 | 1,680 |
| 31f64ba | 150,000 | 0.54 | 2.3, 27, 46 | 612 | 1,790 |
| 3f93b8b, with no hedges between nodes | 100,000 | 0.055 | 0.29, 1.4, 3.4 | 342 | 670 |

We first blamed the basins, which read each volume six times. But a request should not need more reads because there are more requests,
and at 100,000 the nodes also sent each other three times as much for each. A node that waited 30 ms for a peer rebuilt the range from
ten other shards, and paid one hedge for it. So a budget of a tenth doubled the load, which made every peer late. Nodes that the gateway
called slow were gone round with no budget at all. The last row changed only those two rules, as a trial. It also has a morning's other
commits, none of which touched them.

## Lost nodes

The same site at 30,000 requests an hour, commit 3f93b8b. No answer was wrong, and no field was lost.

| | Point p50 | p99 | Disk reads a request | Unanswered |
| --- | --- | --- | --- | --- |
| Healthy, after the repair | 0.040 | 0.12, 0.62, 2.5 | 419 | |
| One destroyed, the 30 s before repair | 0.092 | 0.44, 1.2, 3.4 | 962 | |
| During its repair: 3.8 GB in 63 s | 0.31 | 1.7, 14, 25 | 1,980 | |
| Three destroyed, before repair | 0.31 | 1.5, 2.4 | 1,680 | |
| During their repair, which was 44% done after 170 s | 2.1 | 8.5, none, none | 2,410 | 19 of 62 basins, 30 s after the end |

Repair made every disk look slow, so the hedges joined in. With three lost, a writer of 40 fields a second fell 85 s behind.
One node made 27% of the rebuilt bytes: on 14 machines a stripe has one spare, and a series' stripes share it.

## Whole 100 MB fields

Commit 9f24d01, 48 steps in one stripe on 14 nodes, cold.

| Disks | One field | Europe, one step | Eight fields |
| --- | --- | --- | --- |
| Not held back | 6.3 and 5.2 | 1.2 | 13.5 |
| 2,000 operations a second | **Refused** after 12 s | 2.8 | 66 |

A field is 98,000 reads, which [was known](sealed-form.md#points-against-whole-fields-at-true-size): 4.9 s at that cap. The rest was not.
The gathering node read its own shard only after its peers' had come. It drew 180 MB for 99. The entry gateway asked a second gateway after
150 ms, which gathered the field again. And on the slow disks, hedges kept all 13 at their cap for 20 s, until a fixed timeout called healthy nodes unreachable.

## Three sites and 12 nodes

50,000 requests an hour, with 60 ms, 0.1% loss and MTU 1500. Nodes had two cores, and each site's one gateway three.

| Commit | Load | Point p50 | p99 |
| --- | --- | --- | --- |
| 5a6c5d5, the release | The mix and ingest, 90 s | 0.154 | 0.385, 1.12, 6.3 |
| | Points alone, 25 s | 0.123 | 0.207 |
| 31f64ba | The mix and ingest, 90 s | 0.139 | 0.507, 3.2, 6.9 |
| | The mix under a profiler, 45 s | 0.123 | 0.286, 2.6, 9.2 |
| | Points alone, 25 s | 0.111 | 0.193 |
| d41aa09 | The mix and ingest, 60 s | 0.116 | 0.361, 1.5, 3.2 |
| | Points alone, 20 s | 0.105 | 0.176 |

At 31f64ba one field from another site took 90 ms on a quiet lake, and the whole point 111. The far site took 17 ms, as it read etcd and only
then called its nodes. So the hops within sites, and not the data, used most of the 25 ms that the target leaves above the link.

## Ingest of 100 MB fields

At 9f24d01, 32 writers on four VMs saved 770 MB/s on 14 nodes, beside the mix (p99 0.155, 3.8, 9.2). We had expected 2 GB/s, since no
processor was half busy. But nodes take in 4.3 bytes for each one saved, and were receiving 222 MB/s each, of the 280 that plain TCP gets there.

## 300 nodes

A rehearsal of f93b87b on 18 VMs, with undelayed links, held 300,000 an hour for 30 s at a p99 of 0.32, 1.0 and 4.1.
