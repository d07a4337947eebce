# What a read costs the gateways

The aim was a third of the release's CPU a request. It is missed: [the second round](#the-second-round)
ended at 0.64 of it, and 0.54 with TLS and etcd. The sections before that one are of the first round. All machines
are 32-vCPU AMD EPYC VMs. "Busy" figures are from one that ran other work, and compare only with their neighbours.

## The roofline

An average request of the mix is 3.6 MB. Each byte is relayed by its site's gateway, and two in three by the entry
gateway too: 6 MB of relaying. `read-cost/relay.py` relays batches between two loopback sockets (busy, two runs):

| CPU seconds a GB relayed | Plain | TLS, AES-256 | TLS 1.2, AES-128 |
| --- | --- | --- | --- |
| The event loop, as it was | 0.97, 0.93 | | |
| The event loop, with freed memory kept | 0.54, 0.49 | 1.95, 1.95 | 1.70, 1.49 |
| The same, writing 256 KiB at a time | | 1.93, 1.37 | 1.74, 1.45 |
| A thread on blocking sockets | 0.54, 0.37 | 2.24, 2.28 | 1.56, 1.67 |
| `splice`, with no copy | 0.45, 0.50 | | |

So bytes alone cost the gateways 3 ms a request, and 11 with TLS. We expected the event loop to be the price of
relaying. It was page faults: glibc gave each batch's memory back to the kernel, and a full basin took 26,600 faults
against 140 now. With that mended, neither threads nor `splice` gain anything that shows, so neither was built.
AES-128 would need TLS 1.2, since Python cannot order the suites of 1.3, and a sixth was not worth that. The kernel
here has no TLS module.

## A point, piece by piece

Gateways' CPU for one point of 87,656 fields, with etcd, in a closed loop (busy). It was 13.5 ms, and etcd took 14 more.

| Part | Was, ms | What was done |
| --- | --- | --- |
| Three reads through etcd's log | 2.2 | Asked the sibling gateways. [Withdrawn as unsafe](fresh-reads.md) |
| Three plans | 2.0 | Kept, for as long as their streams are unchanged |
| The verdict | 1.3 | Whole verdicts are kept, by their evidence |
| Tasks, timers and writes | about 4 | A first attempt runs in the caller's task. A small answer is one write. No trailer within a machine |
| Calls to nodes | | A read was split between copies by an estimate up to 50 times too high. It now uses the learnt pace |

That left 6.5 ms, and 1.0 for etcd. **Half the gain needs a request that repeats its keys and dates**, as the mix does
and as a loop over places does. With new dates each time a point cost 9.6 ms against 12.7. Later features made planning
and judging dearer, and on the last commit new dates cost 7 ms more than repeated ones (busy).

What is left is flat: 3,400 Python calls a point over three gateways, none above 8%. The largest are socket writes, finding
the cell three times, routing, and three log lines. Under `perf`, two thirds of the mix is the interpreter and 9% is
copying. The same code costs a third more at 55 requests a second than at saturation, probably since each wake-up starts cold.

## Drawing large answers straight from each site

Tried by asking each site for its part through its own gateway (busy, two runs, kernel time only, since the
partial answers cost other work):

| Gateways' kernel ms | Through the entry | Straight |
| --- | --- | --- |
| 125 cells | 19, 20 | 12, 12 |
| 1,000 cells | 123, 138 | 84, 75 |

That is 1.2 ms of an average request, or an estimated 4 with TLS. But a client's connections to other sites are cold, where
the gateways' are warm and wide, and a handshake and slow start would take a small basin past its 0.4 s. For full
basins alone it saves 0.5 ms, for tickets, a second path and a fallback. Not built.

## A thousand series

An ensemble's profiles spent 45 of 62 ms in the client (busy), sorting 14 keys for each series and building its rows.
Series are now ranked a column at a time, on the keys that differ, and a lone piece is sliced directly. What remains
is that every series travels with its whole key, which is encoded twice and decoded once or twice. Sending keys as
columns would need a new version of the frames.

## An idle lake

With everything else paused, nine etcd members still took 0.13 cores (busy): their ticks. So heartbeats went from 100 to
250 ms, and elections from 0.7 to 1.25 s, which reads no longer wait for. Besides: the loop's probe runs at 4 Hz and not 100, summaries are
fetched only when a heartbeat shows a change, the janitor reuses the gateway's last look at the log, a supervisor waits
on a pidfd and probes every 3 s, and a process's chores share one wake-up.

## Where it ended

**The rows with etcd were measured while reads asked the sibling gateways.** That was [withdrawn](fresh-reads.md), so
they overstate the gain.

Commit 2ea174c alternated with the release, three runs each, on an otherwise idle VM, with every answer checked. The
archive is at nside 32, links are undelayed, and fields are still replicated, with the series copy.
**Sealing has since [undone the gain in CPU](#sealed-beside-the-release).** Medians and ranges.

| `benchmarks/under_load.py`, 12 s | Release | Now | Aim |
| --- | --- | --- | --- |
| `cost`, embedded catalog: the lake's ms a request | 41 (35-46) | 34 (26-38) | 14 |
| Of which gateways | 21 (19-23) | 15 (13-17) | 7 |
| `cost`, TLS and etcd | 92 (84-99) | 49 (48-55) | 31 |
| Of which gateways | 41 (34-42) | 26 (25-28) | 14 |
| `idle`, TLS and etcd, cores | 0.79 (0.78-0.93) | 0.35 (0.24-0.36) | 0.2 |
| Of which nodes, mostly the scrub after a start | 0.13 | 0.14 | |
| `benchmarks/many_series.py`, ms: at the entry site; at another | 50; 57 | 19 (15-19); 24 | 15 |

| Commit 2f64c5f, the lake held to four cores | Release | Now | Aim |
| --- | --- | --- | --- |
| `rates`, 8 s: the highest held, thousands an hour | 500, 500, 400 | 650, 650, under 650 | 1,500 |
| `crowd`, 2,000,000 an hour for 10 s: refused | 68 to 76% | None; the slowest waited 29 to 36 s | None |

The bytes leave room for the aim without TLS, and hardly any with it. Getting there would take the per-request path out of
the interpreter, or a protocol with fewer parties than three gateways and three nodes for each point.

## Sealed, beside the release

One busy run on sealed data had given 31 ms a request (gateways 16, nodes 15), so we expected sealing to cost nothing. That was wrong.

Commit 9e64345 alternated with the release, 5a6c5d5, for three rounds. [The manual](earlier-figures.md#the-main-job-when-sealing-was-new)
has the set-up and the commands. Each commit loaded its own lakes once, and started them anew for each round. Status then showed no
unsealed bytes, or no backlog of the series copy. Single requests are medians of 15. No answer was refused, partial or wrong.

| Each round's figure, ms | Release | Sealed | Sealed over release, of the medians |
| --- | --- | --- | --- |
| **Three nodes a site.** Point, warm | 15, 16, 15 | 20, 17, 16 | 1.12 |
| 125 cells, warm | 57, 53, 58 | 67, 65, 59 | 1.15 |
| 1,000 cells, warm | 179, 178, 208 | 226, 213, 171 | 1.19 |
| Point, cold | 13, 15, 31 | 20, 21, 17 | 1.37 |
| 125 cells, cold | 59, 64, 96 | 82, 96, 69 | 1.28 |
| 1,000 cells, cold | 198, 242, 337 | 244, 275, 210 | 1.01 |
| The lake's CPU for a warm point | 31, 39, 34 | 45, 39, 39 | 1.14 |
| For 125 cells | 156, 157, 159 | 301, 289, 273 | **1.84** |
| For 1,000 cells | 723, 731, 819 | 1,560, 1,530, 1,270 | **2.09** |
| **The mix on those.** The lake's CPU a request | 49, 60, 54 | 75, 73, 60 | **1.34** |
| Of which gateways | 25, 30, 28 | 19, 18, 15 | 0.66 |
| Of which nodes | 24, 30, 27 | 56, 54, 45 | **2.04** |
| p50 of 966 points | 19, 29, 22 | 25, 26, 19 | 1.14 |
| p99 of those | 80, 153, 93 | 78, 62, 47 | 0.66 |
| p99 of 113 small basins | 126, 228, 133 | 210, 180, 114 | 1.36 |
| p99 of 16 full basins | 286, 833, 377 | 375, 386, 358 | 1.00 |
| **Six nodes a site.** Point, warm | 25, 19, 18 | 16, 19, 16 | 0.85 |
| 125 cells, warm | 74, 84, 64 | 71, 75, 65 | 0.96 |
| 1,000 cells, warm | 270, 272, 223 | 283, 301, 271 | 1.05 |
| Point, cold | 21, 21, 16 | 16, 16, 15 | 0.75 |
| 125 cells, cold | 72, 93, 68 | 62, 69, 73 | 0.96 |
| 1,000 cells, cold | 243, 273, 239 | 277, 294, 303 | **1.21** |

Nodes read 4.8 MB for a point against 2.3, 44 against 32 for a small basin, and 242 against 215 for a full one. A point sends 155 kB
between sites against 473. So bytes read do not explain why a basin's CPU doubled. [The cause](cutting.md) was found later.

The VM ran nothing else, but its host did. Its CPUs waited for the host's for 20, 51 and 31 s in all in the release's rounds, and 24, 22
and 3 s in the others, which favours the sealed figures. The CPU figures include whatever the nodes scrub after a start.
Neither etcd, TLS, long links nor nside 64 was timed.

## The second round

### What a wake-up costs

A point made 3,400 Python calls and took 9 ms, where a hot loop makes as many in under 2. `read-cost/wake_up.py` times a server that does nothing
but send 75 kB (busy):

| The server's CPU a call, µs | Back to back | 10 ms apart |
| --- | --- | --- |
| A bare protocol | 78 | 177 |
| A call between our processes | 90 | 339 |
| An aiohttp handler | 147 | 597 |

A point is one HTTP request, two calls served and five made. If making one costs what serving one does, that is 3 ms with empty handlers. Relaying adds 3 ms
to an average request and heartbeats 1, so 7 ms for the gateways leaves nothing for any work. We guessed at cold caches or page tables inside the VM. But pinning each gateway
to a core, and putting its heap on huge pages, changed nothing beside an untouched lake (11.7 against 12.2 ms, and 11.3 against 11.9, from 11.4 against 12.0).

### What was tried

Unless stated, two lakes were asked in turn (busy).

| Change | Effect | Verdict |
| --- | --- | --- |
| Addresses in stripes kept, one point found without arrays, a lighter hedge, one write with the headers | A point: 10.5 to 9.5 ms. The profile had promised twice that | Kept |
| [Asking listed gateways](fresh-reads.md#the-list), and not etcd | The catalog's processes: 28 ms a request in the release, 2.7 now | Kept |
| etcd on one thread | Nine idle members: 0.11 to 0.15 cores, against 0.19 to 0.26 on four | Kept |
| etcd's database committed every second | None | Dropped |
| Series encoded and decoded once, and less Python for each in the client | 1,000 series: 22 and 29 ms to 14 and 13, beside the release's 68 and 61. Most of it needs a repeated selection | Kept |
| Reno within a machine | Points and small basins: none. A full basin: 273 to 245 ms, within the noise | Dropped |
| Batches of 4 MiB | Small basins: none. Full ones: perhaps 8% | Dropped, since a small basin wants four batches on a long link |
| Decrypting 256 kB of a batch at a turn | Points' p99 beside a greedy analyst: 0.73 and 0.40 s to 0.34 and 0.30. Its CPU was not measured | Kept |
| A faster AES on the event loop | Estimated only: libcrypto is 32% of a small basin under TLS, so about 3 ms a request | [Built later](tls-on-the-loop.md) |

Copying is 17% of a small basin's relaying, and the interpreter 36%, so `splice` could save about 1 ms a request, and only without TLS.

### Straight from each site, over real TCP

`read-cost/straight.py` asks each site's own gateway for each series on a connection of its own, with TLS, 60 ms and 0.1% loss (busy; medians of 8 and 4).

| Seconds, and the gateways' CPU ms | Through the entry | Straight, on new connections | Straight, on kept ones |
| --- | --- | --- | --- |
| 125 cells | 0.23, 149 | 0.75, 322 | 0.19, 167 |
| 1,000 cells | 0.79, 768 | 1.19, 638 | 0.66, 532 |

It wins only on kept connections. Each of 2,000 analysts asks for a full basin every four hours, so theirs are new, and both classes then miss
the table, before the round trip that a permission would add. Relaying stays.

### Beside the release

Commit 4bd9d78 alternated with 5a6c5d5 for three rounds on an otherwise idle VM, at nside 32, sealed, with every answer checked. The mix ran for 12 s at
200,000 an hour, just after a start, so the nodes' figures include their scrub. Medians and ranges.

| ms | Release | Now | Aim |
| --- | --- | --- | --- |
| The lake's CPU a request, embedded catalog | 49 (46-56) | 31 (30-32) | 16 |
| Of which gateways | 25 (23-30) | 14 (13-14) | 7 |
| With TLS and etcd | 97 (96-101) | 53 (50-54) | 32 |
| Of which gateways | 41 (40-43) | 29 (27-29) | 14 |
| A warm point | 17 (16-24) | 9.9 (9.0-10.3) | omfiles: 5.8 (5.5-6.0) |
| A full basin | 201 (198-261) | 146 (142-164) | A quarter of omfiles' 181 (180-192) |

A full basin's 150 MB pass through one event loop, which alone takes longer than that aim.

Two empty lakes with etcd idled side by side at 1.16 to 1.20 cores (the release) and 0.23 to 0.25 (busy). On four cores, 650,000 requests an hour
were not held (busy), and the release was not tried beside that. By CPU the highest rate is about 1.6 times the release's, not three.
