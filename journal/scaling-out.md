# Scaling out

What separate machines showed that one machine had not. The figures and hardware are in
[capacity](../docs/capacity.md).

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
So "linear in nodes" here means linear in the gateways that were added with them. The small grid hides what
true-size fields do to the number of calls; that is the largest thing left unmeasured.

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
