# TLS on the event loop, and what else a gateway could save

## The problem

TLS doubled the gateways' CPU, from 15 to 30 ms a request. With it, small basins had a p99 of 644 ms against the release's 277
([the timings](final-timings.md)). Under `perf`, the system's OpenSSL 3.0 took 24% of the gateways' time, and libc, mostly copying, 13%.

All figures below are from six cores of a Zen 5 VM with a load average of 25 to 65, with TLS and etcd. They compare only with their neighbours.
Most are from **two lakes side by side**, asked in turn. Two lakes of one commit then agreed within 1% (11.59 and 11.62 ms a point), where
runs one after another differed by a fifth. Every measured answer was checked.

## The roofline

An average request is 3.6 MB. Gateways decrypt it from nodes and encrypt it for the client, and do both again for the two thirds that
cross sites: 12 MB in all. AES-GCM took 0.44 s a GB in the system's OpenSSL, and 0.18 in the one that `cryptography` brings, which has
the wide instructions. So the cipher's floor is 5.3 ms a request, or 2.2. On Zen 3 the gap is probably smaller, and was not measured.

| Option | Verdict |
| --- | --- |
| TLS in the kernel, with `splice` | This kernel has no TLS module |
| Threads on blocking sockets, as for uploads | One call at a time on each connection, and no use for HTTP |
| Our own record layer, to pass records on unopened | Not built: it would be cryptography of our own |
| **A protocol between the socket and ours, on the newer OpenSSL** | Kept: `transport/encrypted.py` |

OpenSSL still shakes hands and makes every record. C loops over the records of a 256 kB slice, and a slice is encrypted only when the socket has room.
Calls, HTTP and bulk transfers now share one context, and connections lost their own slicing and pausing. uvloop's TLS, which logged
"Fatal error on SSL protocol", now carries only the calls to etcd.

| f0ed473 and cab773b alternating, nside 32; each of three rounds | Before | After |
| --- | --- | --- |
| Gateways' ms a request, 15 s at 120,000 an hour | 28.9, 28.2, 29.6 | 22.5, 21.3, 21.8 |
| Small basins' p50 in that mix, ms | 102, 89, 93 | 76, 79, 75 |
| Their slowest of 42 | 490, 191, 398 | 254, 434, 377 |
| Idle gateways, cores | 0.059, 0.061, 0.060 | 0.050, 0.046, 0.050 |

Side by side, a small basin cost the gateways 115 ms before and 74 after. Of a full basin's cost, the cipher is now 11%, the rest of OpenSSL 7%,
libc 20%, the kernel 31% and the interpreter 27%.

## Who waits behind a basin

Six cores could not carry the mix at 200,000 an hour together with its clients, so the regression was not reproduced as it was seen, nor was the
release run. In its place, one analyst kept three large areas in flight, and points and small basins were timed beside them, in windows of 2 s.

| Pairs side by side; p50 and p90, ms | Points | Small basins |
| --- | --- | --- |
| As timed: a batch's turn priced by the nodes' work, and 256 kB read at a turn | 100, 159 | 613, 836 |
| The same, reading all that has come | 230, 380 | 539, 654 |
| | | |
| f0ed473, where short answers get more turns | 87, 160 | 425, 639 |
| The new layer, reading all that has come and writing 2 MB a turn | 95, 180 | 320, 659 |
| | | |
| That again | 99, 177 | 354, 464 |
| Reading 256 kB and writing 512 kB a turn | 45, 78 | 258, 426 |
| | | |
| That again | 36, 66 | 229, 381 |
| **256 kB each way** | 35, 63 | 227, 365 |

So the likely causes were two. Full basins got the larger share of a gateway's four turns, which 2c88999 had mended since. And reads gave way
to points while writes did not, so a basin paid for every long turn. We first deleted the giving way, expecting cheap bytes to make it needless. That was wrong.

A slice a turn might starve basins when turns are long. Letting a connection move a further slice for each 5 ms that it had waited gained nothing
at saturation (small basins' p50 was 0.5 and 4.1 s with it, and 0.3 and 1.9 without), and was dropped. But an answer can now wait for the gateway itself,
so a client counts as stalled only while its socket is full.

## What gained little or nothing

| Tried | Gateways' ms, without and with | Verdict |
| --- | --- | --- |
| Reno in place of BBR on loopback | A small basin: 58, 60 | Dropped |
| Slices of 1 MB | 68, 68 | Dropped |
| Batches of 4 MiB | 66, 65. Nodes: 59, 49 | Dropped, since a long link wants four batches. The nodes' gain deserves a second look |
| Fewer Python calls for each message, and request lines without `logging` | A point: 11.0, 10.3 | Kept |

A point is 17 messages to or from gateways, and 4,500 calls of functions. We took parts out, unsafely, to see what each could save at most:

| Taken out | A point, ms |
| --- | --- |
| Asking the siblings whether the catalog is current | 11.7 to 9.1 |
| The three log lines | 13.6 to 12.7 |
| Choosing nodes | 11.2 to 10.8 |

Only leases would remove the first, and [they rest on clocks](fresh-reads.md). In a sampled profile, sockets, TLS and the loop were 31% of a point,
finding the cell 5% and parsing 3%. `cProfile` doubled the time, and `py-spy` charged a quarter of it to one write, so both misled.
Points alone cost the gateways more than their share of the aim, so **a third of the release's CPU is out of reach for this design in Python**.

## Plans, and a thousand series

A variable's seats are now looked up once. The best of three alternating runs of `benchmarks/catalog_shapes.py`'s requests, each the least of 21 plans:

| A new plan, ms | Release | Now |
| --- | --- | --- |
| Climate, 80 series of one stream | 0.50 | 0.81 |
| Climate, 50 members of 2 series | 6.2 | 5.1 |
| Forecast, 50 members of 1 series | 0.40 | 0.64 |
| Forecast, 50 members of 160 series | 32 | 47 |

What remains is mostly each variable's context, which the release did not send. Before this change, new dates doubled a point's cost to the gateways (12 to 23 ms): about half
for three plans, and a third for the verdict.

The client keeps its last ranking of series. `benchmarks/many_series.py` went from 17.4, 17.6 and 19.3 ms to 16.2, 16.5 and 15.4, against an aim of 15.

## Standard TLS, tried again

This layer uses private members of pyOpenSSL and `cryptography`, which is why `pyproject.toml` holds pyOpenSSL to one major version. So we tried uvloop's own TLS in its place,
for HTTP and for all calls that a gateway makes or answers ([the patch](tls-on-the-loop/standard.patch), for d38b8de). Nodes kept this layer at their end.
The two alternated on one lake in the true-size layout, on an 8-core AMD EPYC VM, with `benchmarks/overload.py` at 60 requests a second for 10 s.

| Each of three rounds | This layer | Standard |
| --- | --- | --- |
| Gateways' ms a request | 29.9, 33.2, 32.9 | 40.6, 38.8, 39.0 |
| Points' p99, ms | 85, 106, 103 | 251, 292, 326 |
| Small basins' p99 | 164, 279, 286 | 430, 367, 485 |
| Full basins' p50 | 374, 423, 386 | 560, 527, 527 |

The standard one would save about 550 lines and two dependencies. It costs the gateways a quarter more CPU, and nearly triples a point's p99, probably since it encrypts a whole batch in one turn.
That is the number that matters, so this layer stays.

The client keeps Python's `ssl`, but reads on through the records that have arrived without watching each. A full basin's median wait, in three alternations of nine, went from
599, 430 and 403 ms to 407, 363 and 376. A small one's did not change.

## Left

- Heartbeats between sites are 16 of an idle gateway's 26 exchanges a second. Halving them would also age the summaries that a verdict relies on.
