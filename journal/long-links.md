# Answers across a long link

## The problem

Over a proxy that models 60 ms and 0.1% loss, a point's p99 was 0.15 s. Between VMs with the same delay and loss it was
0.40, against a target of 0.25, and the median was three round trips. The proxy ends TCP on both sides, so it hid what
the kernel does. [Scaling out](scaling-out.md#a-point-takes-three-round-trips-not-one) has the first look.

## A link to try things on

VMs are too slow a loop, and the test machine's kernel has no `netem`. `benchmarks/long_links` joins network namespaces
through a small program, so that real TCP runs from end to end.

| Wire | Verdict |
| --- | --- |
| VDE's `wirefilter` | Unfaithful for bulk: 14% of packets were sent again at a set loss of 0.1% |
| Our own, a packet at a time | Right, but tops out near 1 Gb/s |
| The same, taking TCP's bundles as a network card does (kept) | Fast enough to set 10 Gb/s. Loss is still drawn for each packet |

## One share, on a kept connection

A site's share of a point request is 234 kB. Seconds from asking to the last byte:

| Sender | p50 | p90 | p99 |
| --- | --- | --- | --- |
| BBR, as it was | 0.125 | 0.152 | 0.338 |
| Split over eight BBR connections | 0.094 | 0.18 | 0.92 |
| Split over eight CUBIC connections | 0.156 | 0.235 | 0.49 |
| **BBR, started afresh before each answer** | 0.068 | 0.124 | 0.140 |

BBR does two things to a connection that carries only bursts. It measures one answer a round trip, and paces to that.
And every ten seconds it drops its window to four packets to measure the delay, which on a quiet connection lands on
an answer. Setting another algorithm and then BBR again clears both, and keeps the window. So a new connection first
fetches 512 kB of filler to open that window. Filler alone had been tried, and did nothing, since the estimate decayed.

We expected striping to win, as it does for 20 MB. It makes the tail worse: eight short flows have eight last packets,
and a lost last packet waits for a timer. The same reasoning gave the trailer, an empty message sent 15 ms after each
call and reply, by which TCP notices such a loss.

## Which answers get a fresh start

On the wire, 6 MB took 0.133 s with it and 0.18 s without, so at first every answer got one. That was wrong for a narrow
path: several unpaced connections overflow its queue, and between VMs the batches' connections lost up to 12%.

| p99 at 50,000 an hour, seconds | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Wire at 0.4 Gb/s: before | 0.495 | 0.93 | 2.8 |
| A fresh start for all | 0.433 | 1.28 | 2.3 |
| Only from 14 kB to 1 MB | 0.399 | 1.67 | 2.4 |
| VMs, 48 nodes: a fresh start for all | 0.313 | 1.09 | 2.73 |
| Only from 14 kB to 1 MB (kept) | 0.325 | 0.99 | 2.77 |
| And filler on the batches' connections too (dropped) | 0.313 | 1.20 | 3.2 |
| Without that, and BBR towards clients | 0.291 | 0.97 | 2.74 |
| And its fresh start although the headers are under way (c3b4686) | 0.254 | 1.32 | 3.30 |

Each is one short run, so the basins' p99 is their slowest or nearly so, and their differences are mostly noise. The
narrower rule was kept for the loss that it avoids, not for these columns.

## The last leg was the client's

With timers in the gateway, a run whose clients saw a p99 of 0.287 s had 0.21 at the gateway and 0.132 on the link,
and a share took 19 ms to prepare at the median. The rest lay between the gateway and a client at its own site, which
we had taken to be free. That connection ran the system's default algorithm, and also carries only bursts.

## A fresh start that kept four packets

With all that in, 48 nodes on other VMs gave a p99 of 0.40 s again. One point in forty took 0.36 to 0.46 s, with almost
none between 0.25 and that, and at 300,000 an hour the cluster of slow ones was gone. The sites had each prepared their
shares in 20 ms. We suspected etcd's syncs, cold disks and too little filler; `ss` showed every window wide.

A fault that more traffic cures points at an idle timer. The same connections carry tiny replies, which got no fresh
start. After ten seconds without a large one, a tiny reply and its trailer let BBR drop to four packets. The next fresh
start then kept *that* window and forgot the old one, so the share took five round trips. Now every reply on those connections gets one.

| 400 shares on the wire, each after 8 to 16 s of tiny replies | p50 | p90 | p99 | Over 0.25 s |
| --- | --- | --- | --- | --- |
| Before | 0.07 | 0.39 | 0.42 | 50 |
| After | 0.07 | 0.125 | 0.13 | 0 |

Two gateways a site had hidden it on the wire, since each connection is then seldom quiet for so long.

## Parity over six connections

A site's part of a point is now 77 kB, but one request in ten still lost a packet and paid a round trip, which alone puts the p99 at 0.14 s or more.

| Option | Requests that wait for a loss, computed | Bytes a value |
| --- | --- | --- |
| One connection | 10% | 2.6 |
| Sent twice, over two | 0.5% | 5.3, against a limit of 3.5 |
| A duplicated tail | Nearly 10%: a loss anywhere stalls the connection | 2.9 |
| **Five parts and their XOR, over six** | 0.3% | 3.2 |

Striping had made the tail worse, since each flow has a last packet. With parity the reply waits for any five. The caller names the
connections before each call and fails the call if one of them is lost, so the server keeps no state but the names, and an older one ignores them.
A lost call still costs a round trip, in 0.2% of requests. A result's `site_bytes` leaves the parity out.

Alone on a busy machine, 100 points had a p90 of 0.132 s before and 0.091 s after.

## Beside the release

Commit 4bd9d78 alternated with 5a6c5d5 on an otherwise idle 32-vCPU AMD EPYC VM: `trial.sh DIR 500000:12 50000:35`, nside 32, in tmpfs. The trials are
short, so a basin's p99 is its slowest or nearly so. The VM waited 48 and 74 s for its host in the release's first and third rounds, and at most 19 s in the others.

| Each round, seconds | Release | Now | Allowed |
| --- | --- | --- | --- |
| **50,000 an hour.** Points' p50 | 0.101, 0.089, 0.095 | 0.076, 0.076, 0.077 | 0.085 |
| Points' p99 | 0.21, 0.17, 0.20 | 0.10, 0.11, 0.12 | 0.15 |
| 125 cells | 0.51, 0.27, 0.51 | **0.48**, **0.52**, 0.29 | 0.4 |
| 1,000 cells | 1.06, 0.83, 1.10 | **1.11**, **1.24**, **1.04** | 1 |
| **500,000 an hour.** Points' p99 | refused, 0.43, refused | 0.247, 0.215, 0.225 | 0.25 |
| 125 cells | 2.6, 0.98, refused | **1.44**, **1.24**, **1.15** | 0.6 |
| 1,000 cells | 9.1, 2.5, refused | 1.82, 1.79, 1.79 | 2 |

Basins fall into two groups, at 0.23 and 0.6 s, or 0.7 and 1.1 s. The slow ones were most common just after a start, so they are probably the first
use of a connection for batches, which meets slow start. The higher rate ran first here, on such connections. [The next section](#why-basins-were-slow) bears that out for the lower rate.

## Why basins were slow

There were three causes. To see the link alone, we sent only batches over the wire, between six pairs of peers with eight connections each:
four of 1.75 MB for a small basin, and 27 of 2 MB for a full one. One run of 24 s each, without TLS, on a busy machine.

| Seconds | A pair's first small basin, p50 of 6 | Later ones, p50 and p90 of 83 | Full, p50 and p90 of 12 |
| --- | --- | --- | --- |
| As it was | 0.56 | 0.17, 0.31 | 0.69, 1.07 |
| A fresh start for each batch | 0.59 | 0.13, 0.20 | 0.56, 1.03 |
| 2 MB of filler | 0.17 | 0.17, 0.20 | 0.68, 0.72 |
| A fresh start, and 1 MB | 0.20 | 0.13, 0.19 | 0.54, 0.65 |
| **A fresh start, and 2 MB** | 0.14 | 0.13, 0.15 | 0.54, 0.67 |

**Slow start** was the guess, and it was right. Six gateways have 192 connections for batches, so at 50,000 an hour a trial keeps meeting new ones.
Filler had been tried on them and dropped, but that was a quarter of a batch, on a narrow path.

**BBR's pace** was the second. `ss -ti` showed a connection that had left its start-up believing in 51 Mb/s. A fresh start clears that, but it still harms
a narrow path. At 0.4 Gb/s it raised the share sent again from 9% to 17%, and the slowest small basin from 3.4 to 8.6 s. So a batch gets one only while its
connection has sent at most 1% of its packets again. With that rule, two runs sent 7% and 9% again beside the old code's 7% and 7%, and their slowest took 3.8 and 3.3 s beside 3.6 and 2.9.
The share is over the connection's life, so a path that narrows late is noticed late.

**The gateways' CPU** is the cause at 500,000 an hour, where we had blamed slow start too. With the link mended, small basins still had a p99 of 1.5 s. Timers on each batch gave:

| Seconds that a small basin's batch from another site spent | p50 | p99 |
| --- | --- | --- |
| Until its snapshot was open | 0.011 | 0.13 |
| Waiting for one of the gateway's four turns | 0 | **0.74** |
| Being read from nodes | 0.026 | 0.17 |
| On the way back | 0.105 | 0.22 |

Each gateway's event loop was about 65% busy, and 80 to 95% when three or more full basins came within a second or two. The slowest small basins fell in those bursts.
Turns were priced by the nodes' work, which is more for a small basin's batch, since it has more fields. So full basins got the larger share.

| Tried at 500,000 an hour, 25 s each, a busy machine | p99 of points, small and full basins | Verdict |
| --- | --- | --- |
| As it was | 0.23, 1.91, 3.62 | |
| A turn priced by its answer's count of batches, with the same arrivals | 0.24, 1.05, 4.16 | Kept in a milder form: the old price times that count, up to 32 |
| Twelve turns, with other arrivals | 0.31, 1.74, 4.09 | The wait for a turn stayed, since each read took longer |
| Eight turns; or nodes' replies decrypted on threads | | No verdict: other work swamped the machine |

That only moves the wait from small basins to full ones. Removing it needs more gateways, or less CPU for each byte relayed.

### The table afterwards

Commit f36e730 on an otherwise idle 32-vCPU VM, nside 32, in tmpfs. One `trial.sh` ran these in order, once each, from a fresh start. No request was refused, partial or wrong.
With so few full basins, their p99 is their slowest. A fault may double the limits.

| p99 in seconds (requests) | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| 50,000 an hour, 120 s | 0.134 (1,500) | 0.27 (152) | 0.75 (19) |
| 500,000 an hour, 60 s | 0.240 (7,382) | **1.07** (814) | **3.60** (80) |
| 50,000, 60 s, a dead node | 0.151 (752) | 0.30 (78) | 0.81 (6) |
| A slow node | 0.151 (743) | 0.45 (72) | 0.78 (4) |
| A greedy analyst | 0.278 (746) | 0.71 (72) | 1.83 (8) |

One small basin of the first row took 0.52 s. With the slow node, ingest's p99 was 50 s, nearly all of it spent waiting to be sent. We did not look into that.
Alone at the site, the medians were 0.081, 0.19 and 0.58 s, and from 30 ms away 0.110, 0.43 and 2.5.

Both basins miss at 500,000 an hour, and no fault was tried there. A further 40 s gave 0.216, 0.84 and 2.47 s. Full basins had passed in the trials of 12 s above,
which held few bursts. They also pay for the new price of a turn, by an amount that we could not measure. The same 40 s without that price gave 0.44, 11.3 and 11.4 s,
and without any of these changes 0.34, 8.9 and 11.3. Other work may have begun on the machine by then, so we claim no gain from those two.

## A first request, and a distant client

`trial.sh DIR alone`, before parity, on a busy machine. Median seconds. A first request includes `connect`, but not Python's start.

| Client | Point, kept | First | 125 cells, kept | First | 1,000 cells, kept | First |
| --- | --- | --- | --- | --- | --- | --- |
| At the site | 0.080 | 0.092 | 0.23 | 0.25 | 0.97 | 0.90 |
| 30 ms away | 0.118 | 0.314 | 0.46 | 0.68 | 2.4 | 2.8 |

The distant client's one connection has no parity. A new one pays two round trips of handshakes and about four of slow start.

## With the new TLS layer

Commit 2677819 on a quiet Zen 5, by `trial.sh` at nside 32, 60 s each, with no miss. The last column is f36e730, before [that layer](tls-on-the-loop.md).

| p99 in seconds | Point | Small basin | Full basin | Before |
| --- | --- | --- | --- | --- |
| 50,000 an hour, just after loading | 0.100 | 0.50 | 0.84 | 0.13, 0.27, 0.75 in 120 s |
| The same, just after a restart | 0.136 | 0.37 | 0.89 | |
| 500,000 an hour | 0.146 | 0.50 | 2.18 | 0.24, 1.07, 3.6 |
| The same with a dead node | 0.168 | 0.67 | 2.42 | not run |

The high rate gained much. At the low rate small basins read worse, and missed 0.4 s once. That is about the slowest of 75, in a run that was
the first after a start, and the medians are level (0.20 against 0.19 s). Old and new were not alternated, so a real loss is not ruled out.
The other faults and single requests were not timed again.
