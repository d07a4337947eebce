# Scaling out

What separate machines showed that one machine had not. The figures and the hardware are in
[the earlier trials](earlier-capacity.md). The sections before [the second series](#the-second-series) are of the first release.

## A client waited 120 s for a gateway that had lost power

The first run of the promise check under power loss kept the five promises and failed on progress: two
calls of 16,616 took 121 s, which is the client's `silence` and one retry. A killed process closes its
connections; a machine that loses power does not. The client, hearing nothing, checked the gateway's
health on a *new* connection, the restarted gateway passed, and the client went on waiting on the old one.

Shortening `silence` would have cut off slow, healthy calls. TCP keepalive every 3 s puts a packet on the
connection itself, which draws a reset. A second run, with another seed and 46 cuts, passed.

Both runs also logged damaged fields after cuts (610 and 1,306), often the same number on two copies of a
volume, while the check found every saved field on three disks. The likely cause is that a node frees an
expired field's bytes before the row that forgets it is synced. That was read from the code, not confirmed.

## A point takes three round trips, not one

At 60 ms, a point's median was 0.19 to 0.21 s on 48 and 300 nodes, at 50,000 requests an hour as at 200,000
and 500,000. Preparing a site's share took 22 and 32 ms on the two gateways looked at, so most of the rest is the link.

A share is 234 kB, or 160 packets. On the connections that carry small answers, `ss -ti` gave BBR's estimate
of the bandwidth as 25 to 30 Mbit/s, against 100 to 250 on those that carry batches. That is one share a
round trip: BBR paces at the best rate it has lately seen, so it spreads each share over a second round trip.
And at 0.1% loss, 27% of requests lose a packet from one of their two distant shares, which costs a third.

**Tried: teaching BBR.** Each connection fetched 3 MB of filler when it opened. The estimates rose, and the
busy connections were back at 25 to 29 Mbit/s within minutes. The median was 0.19 s with it and 0.18 s
without, so it was dropped. The rows for 48 nodes, and for 12 at 50,000 and 75,000, were timed with it in.

[Long links](long-links.md) goes on from there.

## Gateways are the limit, not nodes

We expected to add nodes for throughput. With the series copy, no node's core was over 34% busy in any run,
while the waits broke down once gateways sent about 400 Mbit/s each, a load that the tunnels make costly.
So "linear in nodes" here means linear in the gateways that were added with them. The small grid hid what
true-size fields do to the number of calls: see [placement](placement.md).

## Runs that were set aside

- The first faults at 300 nodes ran at 175,000 requests an hour, not 500,000: 13 of 20 generators were
  still fetching tokens across a link at their start. The promise check passed there too (14,994 calls).
  Generators now get tokens at their own site.
- Two runs at 48 nodes lacked generators, one of them while sites were being restarted.
- The rows for 12 nodes at 50,000 and 75,000 were timed while hundreds of other VMs were starting, which may
  have slowed them.

## Commits

| Run | Commit |
| --- | --- |
| Power loss, first and second | f680d87, 9f4d2c3 |
| 48 nodes; 12 nodes at 50,000 and 75,000 | 290427a, with the filler |
| 300 nodes; 12 nodes at 25,000 and 37,500 | c65149d |
| True-size ingest | c31d47c |

## True-size fields under TLS

Six nodes, three gateways and three writers on 24 cores of one machine, with three copies in tmpfs and no reads, saved
9.5 GB at 123 MB/s, or 105 with the series copy. That is far below the 290 of one writer without TLS. One cause: the
event loop encrypted a whole 100 MB message in one call, which took 0.3 s. Between two processes, slices of 512 kB
raised 100 MB calls from 240 to 520 MB/s, in one run each. [True-size ingest](true-size-ingest.md) goes on from there.

## The second series

The first release ran with a one-core VM for each node, 52 gateways at 300 nodes, and six volumes a request. The second
series has the layout of true-size fields, about 270 volumes a request, and packs nodes onto fewer VMs, since hundreds could
not be had. So the rows are not alike in hardware.

| p99 of point, small and full, s | First release | Second series |
| --- | --- | --- |
| 12 nodes, 50,000 an hour | 1.35, 4.3, 6.3 | 0.37, 1.40, 3.1 |
| 12 nodes, highest rate held | 37,500 | 75,000 |
| 48 nodes, 300,000 an hour | 1.01, 4.3, 15.5 | 0.39, 1.81, 5.9 |
| 300 nodes, 50,000 an hour | 0.40, 1.2, 2.9 | 0.248, 1.20, 3.4 |
| 300 nodes, 500,000 an hour | 0.57, 1.7, 8.2 | 0.46, 2.19, 7.8 |

| Its other rates | p99 |
| --- | --- |
| 12 nodes: 62,500; 105,000; 130,000 | 0.44, 0.94, 5.1; 1.20, 3.5, 7.0; 69 of 2,101 refused |
| 48 nodes: 200,000; 250,000; 420,000 | 0.40, 1.75, 5.6; 0.40, 1.35, 5.3; 0.76, 2.75, 8.8 |
| 48 nodes on other VMs, c3b4686: 200,000; 250,000; 300,000 | 0.40, 1.78, 4.0; 0.46, 1.55, 4.1; 0.53, 2.01, 6.4 |

A trial at 12 nodes and 37,500 started late and left no records. Two of the three writers stood at another site than the one
they wrote to, by a slip in numbering the generators, so these runs do not show a cut-off site's ingest. The promise check does.

## A machine with nine nodes

Packing nodes onto VMs was a makeshift, and found a fault that a node for each machine never could. Real storage machines
have many disks, so this is the usual case.

The first faults, at 50a9eb8, left reads untouched (p99 of 0.47, 1.5 and 5.5 s with a VM destroyed; 0.46, 1.4 and 6.1 with its disk slow).
But ingest stopped: a step waited 20 s after the loss, and 78 s on the slow disk. The promise check kept the five promises in 17,106 calls, and
**failed on progress**: writes to the slow site took over two minutes. It also complained that two sites had not recovered, which was
the test's doing: the destroyed VM had not been replaced, and the disk's cap did not lift when told.

The error said that 99 nodes must answer before the catalog could be trusted, so we looked for a false rebuild. That text was left
over from the gateway's start, and is now cleared. The cause was in syncing a log entry on three nodes. When one failed, the next in turn
took its place, which was the next disk of the same machine: nine dials of 3 s, or nine timeouts of 10 s. And only a write
that *finished* late marked a node as slow, so the next entry began again.

Now each round leaves out nodes that have fallen silent, a timeout marks a node as slow, and a slow node's whole domain goes last. The
same faults, with another VM destroyed, then passed, with steps waiting 3.6 s and at most 12 s. That VM may not have been syncing entries, so only a
test shows the first of those three. The workload's seed was 12 in place of 11, since each run on one lake needs its own.

Left: each gateway finds a slow disk for itself, at up to 10 s, and tries it again a minute later. Asking a fourth node early, as reads do, would end that.
A site of only three machines still tries the slow one's nodes in turn, to keep its copies apart. The benchmark called two steps wrong
in the first run because their receipts said `replayed`. They had been saved by an attempt that timed out, so that was right.
