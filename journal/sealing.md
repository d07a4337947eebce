# Sealing on a cluster

## The problem

On real ECMWF fields the first release took 7.5 bytes of disk a byte: three copies, and three series copies that each
node derived alone. A series across forecast runs got no series copy at all, since each run is a small volume.
[The sealed form](sealed-form.md) is one time-ordered body that also gives the messages back. This page is about where its
bytes go, who makes them, and when copies may be freed.

## What a stripe is

| Option | Verdict |
| --- | --- |
| A volume changes its layout in place, and keeps its number | No. A disk would hold a copy and a shard under one number, and a second sealing (dead bytes, a wider code) a second shard. Every rule about strays would need a generation. And a forecast's runs could never merge |
| Share volumes between runs at ingest | No. It helps only runs that come through one gateway within minutes, and ties their expiry and their failures together |
| A table of stripes beside the volumes | No. Holdings digests, inventories, drains, fences and status would each be written twice |
| **A stripe is a volume with a number of its own, and sealed volumes point into it** | Chosen |

A field's address never changes, so streams, plans and snapshots know nothing of sealing. The gateway moves an address
into its stripe as it routes: the same column, and the position plus 8,192 for each slot. So a node sees one more volume,
and the runs of a forecast lie side by side in each column. Merging, dropping dead bytes, widening, narrowing and
restoring a lost field are then all one operation: seal these volumes into a new stripe.

The price is one catalog entry more for each stripe, and a dictionary look-up more for each volume of a read.

## The code

The targets leave little choice, with a form of about 1.09 times the GRIB. Six nodes at 1.8 need 4+2, so they have no
spare. I first kept one spare everywhere, but 3+2 is 1.82. Where there is no spare, a lost node is repaired by sealing
again with a narrower code. That rewrites everything, but so did the first release's repair on a site that small.
Ten data shards is the cap, since a repair reads ten bytes for each that it makes.

## Who waits for whom

A read that needs another node's bytes could block its thread on the call. Four reader threads and one paused peer would
then stop a healthy node, and its watchdog would take that for a hung disk. So reads are generators, stepped on a thread,
and a healthy local read never yields.

The gateway sends a stripe's holders with every read, packed, and the node unpacks them only if it needs a peer.
Caching them on nodes would save 400 bytes a call, and would need invalidating.

Hedged rebuilds have a budget. One costs ten calls, so without it a busy site would multiply its own load.

## The order of a move

A copy's new disk goes into the catalog first, and is filled afterwards. For shards it is the other way round, as a
position has one disk: placing first would lower the margin for as long as a drain lasts. Repair begins by asking each disk
which shard it has, and goes by that. Swapped or renamed disks then need no case of their own, and a stray shard is a source.

## Freeing

Copies are freed at once, not kept aside, or an upgrade would need its size again and trip the clean-up stop. In exchange
each node reads its shard back before it answers, the janitor asks all of them again just before the deletion, and
after a minute they must reread every byte. A rescue finds stripes by their headers, and drops drafts so that they go aside.

One race needed its own rule. A stripe leaves out what has expired, but an older request may still be reading that from the
copies. So a job with expired fields waits for those requests before its entry, and not only before the freeing.

## When to seal

Sealing only full volumes leaves up to 4,096 steps slow for an hour. Sealing at every pause makes a volume of each step of a
live simulation. A volume therefore closes once its writer is four of its own gaps late, or at 256 steps if it is slow, and
small stripes merge four at a time. In a model of 1,000 equal runs that leaves under 16 stripes, for under 6 rewrites a byte.
A fast writer's bytes are sealed once.

Dead bytes are rewritten at a quarter, unless the rest expires within the hour. In a rolling window of true-size fields
a volume's steps expire within minutes of each other, so nothing is rewritten.

## Sealed twice

Ingest trials sealed each byte 1.2 to 1.5 times. We suspected that short volumes were merging. But `benchmarks/true_size.py --nside 256 --writers 8 --rate 2`
sealed just what it saved, until its closing `seal`. That order waived the hour's grace, so it rewrote every stripe that had begun to expire, and then the
new stripe when its next step did. It returned only after 30 s, when all had expired, and under steady ingest it might never have.

An order now keeps the grace, and hurries only stripes older than itself. With runs of five steps, 1.55 became 0.97, and the order took 1 s.
With one long run, 4.76 became 0.34: the rest had expired before it was sealed.

## Areas that span shards

The same boxes took as long as the first release's on three nodes, twice as long on six at nside 64, and three times on 14 at nside 32,
where 1,000 cells are 8% of the globe and lie in five shards. Half the bytes then come from other nodes, in about 400 calls.
I expected decoding to be the cost, but the kernel was 5% of the nodes' time, and Python and the system 85%.
Doing the splitting for all stripes at once took their CPU from 2.1 to 1.7 s a request, and hardly moved the wait.

| Left to try | Cost |
| --- | --- |
| Each shard's node sends its own cells straight to the client | Tiles, the ledger and reductions all assume whole rows |
| Shard small grids by column, not by region | A popular series would lie on one node. It needs the form to know the code |
| Larger batches for sealed reads | Fewer calls, the same bytes |

[Later](cutting.md#areas-that-span-shards) the gateway came to ask each shard's node, and join the tiles.
At nside 2048 a shard has five million cells, so a basin should seldom span two. That was not measured.

## What the simulator found

- A stripe was destroyed in the seconds between its entry and the freeing of its copies, while a long request ran. Reads called
  the fields lost though the copies were still there, because adopting them waited behind that request. Repair now adopts them at once.
  For about a second a read could still say `lost`, [until reads tried the copies too](repair.md#two-wrong-reports).
- Nothing else of sealing in the first 25 seeds. Cluster tests found three more: an argument evaluated after the `pop` that it
  depended on, a count of lost fields that outlived its stripe, and a stripe that was sealed again because one pass of repair had
  fallen short. That would have rewritten a site for a swapped disk, so it now takes `repair_after` of failing.
- It missed a drain that began while a stripe was a draft, and never ended. Its builds take milliseconds. The operators' manual found that.

The census gives a stripe the number of copies that would survive the same losses, and counts a shard only if it equals the
encoding of the decoded body. With the sync of a draft taken out, power cuts broke five rules in the first seed. With shard repair
taken out, emptied disks broke two in each of two seeds.

## The first measurements

By `benchmarks/sealing.py`, with all processes on one busy 32-vCPU AMD EPYC machine, one run each.

| Disk per byte ingested | 3 nodes | 6 | 14 |
| --- | --- | --- | --- |
| 237 MB of ECMWF's CCSDS fields, varied, as 64 daily runs | 3.34 | 1.69 | 1.47 |
| 583 MB of synthetic fields | 3.26 | 1.63 | 1.42 |
| A rolling window of 90 s and 12 volumes, per live byte: mean, and most | | | 1.66, 1.90 |

That counts every file, less the 8.5 MB that each node has when empty. In the window 5.5% was not yet sealed, and 10% at most.

Eight series in volumes of 340 steps, as with 100 MB fields: the median in ms, then the first release's. The machine's load makes each uncertain by a third.

| Site, fields | Point, warm | Cold | A node dead | 125 cells, warm | 1,000 cells, warm | Cold |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, 32,768 of nside 64 | 10 / 12 | 13 / 21 | 10 / 12 | 20 / 25 | 86 / 92 | 202 / 274 |
| 6 nodes, the same | 8 / 9 | 15 / 15 | 18 / 9 | 39 / 24 | 195 / 98 | 289 / 131 |
| 14 nodes, 93,504 of nside 32 | 11 / 13 | 19 / 18 | 25 / 16 | 118 / 58 | 878 / 268 | 1,218 / 301 |

On these small grids the boxes span several shards, which makes them slower than before. On three nodes nothing does,
but basins still cost nodes twice the CPU: see the [steadier timings](../docs/performance.md).

A lost node's 626 MB were rebuilt in 2.1 s by 11 of 14 nodes, the busiest at 78 MB/s. Extrapolated to 10 PB on 100 nodes,
that pace takes 5.2 hours. Two hours needs 200 MB/s of each node, which then reads 2 GB/s from the others.
[That was too kind.](repair.md)
