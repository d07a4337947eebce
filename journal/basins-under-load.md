# Basins under load, and the generators that timed them

**At 500,000 requests an hour over real TCP, nothing was refused, and the table held in the two runs that the VM's host left alone.** In the three from which it withheld 24 s of CPU or more, the points' p99 was 0.27 to 0.40 s, where 0.25 is allowed.
**The aims for basins' CPU are missed.** They take 0.83 and 0.90 of the release's, where the aims are 0.65 and 0.5. One gateway serves twice as many, where the aim is three times.

## The problem

[On 63 machines](time-after-tracks.md), a small basin took 0.5 s and a full one 1.8 s, where the limits are 0.16 and 0.73. The commonest cause of the slowest points was on the client's side.
Basins cost the lake nearly as much CPU as in the release. Nobody had run the design's table over real TCP on one machine since then.

## The method

```sh
NSIDE=32 LEAD=32 MIX="--lead-in 200" ALONE=benchmarks/long_links/basins.py benchmarks/long_links/trial.sh lake alone 500000:25
```

Three sites each have two gateways and four nodes, with TLS and etcd, on one VM of 32 vCPUs that runs nothing else. The links have 10 Gb/s, 60 ms, 0.1% loss and an MTU of 1,500.
Basins first come alone and in a crowd, warm. Then the mix runs cold for 25 s, beside ingest and a running simulation. That is about 3,100 points, 300 small basins and 30 full ones, so **a full basin's p99 is its slowest**.

## The runs

Each group of runs had another VM, whose speed differed by up to a fifth. Nothing was refused or wrong unless the table says so.

| Build | CPU that the host withheld, s | p50, s: point, small, full | p99 | The generators' CPU a request, ms |
| --- | --- | --- | --- | --- |
| Allowed | | | 0.25, 0.6, 2 | |
| 32c2e708, before these changes | 12 | 0.117, 0.28, 0.82 | **0.31**, 0.52, **2.2** | 44 |
| | 333 | A generator was not ready in time | | |
| | 2 | 0.109, 0.26, 0.74 | 0.24, 0.48, 1.5 | 38 |
| With all but the last change below | 108 | 0.106, 0.26, 0.61 | **0.29**, 0.60, 1.5 | 22 |
| | 24 | 0.107, 0.25, 0.63 | **0.40**, **0.64**, 1.4 | 21 |
| | 1 | 0.095, 0.22, 0.52 | 0.21, 0.41, 0.79 | 18 |
| 7ea57c4a, with all | 1 | 0.099, 0.24, 0.52 | 0.20, 0.41, 0.87 | 19 |
| | 48 | 0.113, 0.26, 0.67 | **0.27**, 0.52, 1.1 | 20 |
| | 4 | A generator was not ready in time | | |

The later builds also have other changes, to freshness and to the nodes' threads. A `LEAD` of 32 s is barely enough for the generators, so give 45.

## Beside the release

The versions took turns on one VM, each on a lake that it had loaded. Reads were warm. The crowds had 20 and 12 clients. The release did not run the mix here.

| In each of three runs | 8d14093c | 7ea57c4a | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| **A small basin:** the lake's ms of CPU | 207, 177, 201 | 166, 167, 169 | **0.83** | 0.65 |
| - the gateways | 111, 93, 106 | 93, 91, 97 | 0.88 | |
| - their loops | 107, 90, 103 | 36, 35, 37 | 0.35 | |
| Its wait alone, ms | 174, 167, 176 | 179, 183, 191 | 1.05 | |
| **A full basin:** the lake's ms of CPU | 1,113, 1,016, 1,131 | 1,006, 950, 1,028 | **0.90** | 0.5 |
| - the gateways | 560, 513, 571 | 588, 531, 579 | 1.03 | |
| - their loops | 555, 508, 565 | 157, 138, 152 | 0.27 | |
| - and the client's, besides | 361, 329, 367 | 389, 345, 411 | 1.08 | |
| Its wait alone, ms | 362, 347, 388 | 342, 331, 352 | 0.94 | |
| One gateway's small basins a second | 17.9, 19.8, 19.4 | 34.4, 39.2, 36.0 | **1.9** | 3 |
| Its full ones | 3.5, 3.6, 3.8 | 7.5, 7.8, 7.3 | **2.1** | 3 |
| Points' median beside those, ms | 107, 112, 108 | 145, 149, 153 | 1.38 | |

## Where the time goes

These are the third and sixth runs above, from which the host withheld next to nothing. Each cell has the ms of a typical answer, and then of the slowest 1%.

| | Point, before | After | Small, before | After | Full, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | 65 | 65 | 165 | 165 | 300 | 300 |
| **The wait** | 109 / 258 | 95 / 227 | 260 / 511 | 223 / 421 | 762 / 1,477 | 524 / 786 |
| The client and its link | 9 / 40 | 9 / 27 | 30 / 46 | 23 / 35 | 12 / 32 | 17 / 17 |
| Opening the sites | 95 / 213 | 83 / 195 | 88 / 148 | 79 / 141 | 125 / 118 | 103 / 98 |
| - the link and the gateways' loops | 69 / 99 | 66 / 99 | 69 / 84 | 64 / 81 | 88 / 88 | 58 / 0 |
| Relaying | | | 138 / 312 | 117 / 240 | 621 / 1,323 | 401 / 667 |
| - waiting for the client | | | 12 / 36 | 12 / 44 | 526 / 1,310 | 279 / 475 |
| - a batch: the link and the loops | | | 149 / 254 | 141 / 208 | 164 / 186 | 135 / 0 |
| Reading: half of the machines were done | 9 / 25 | 7 / 27 | 28 / 61 | 24 / 30 | 29 / 28 | 27 / 36 |
| - 90%, which here is also the last | 14 / 41 | 10 / 44 | 43 / 69 | 36 / 90 | 43 / 38 | 42 / 65 |
| A machine: computing | 1 / 1 | 1 / 1 | 6 / 7 | 5 / 5 | 4 / 4 | 6 / 5 |
| - on disk | 3 / 5 | 3 / 7 | 9 / 8 | 9 / 8 | 4 / 6 | 5 / 9 |
| - sending, with both ends' loops | 4 / 21 | 2 / 19 | 13 / 34 | 8 / 36 | 24 / 19 | 18 / 31 |

A point's limit is the round trip, and a machine's computing and disk. The basins' are [counted here](streaming-basins.md#the-roofline), with a second round trip for losses. A link of 0 means that the last site was the client's own.
Of the slowest 32 points, 16 before and 17 after were last because of the link or a gateway's loop. Where the host withheld CPU, the client's side led instead.

## What changed

| Change | What it gains by itself |
| --- | --- |
| **The generator checks after the run.** It keeps 128-bit digests of each answer's values, times and cells, and then works out the right ones | A check took 6.9 ms of a point's 12.5, and 108 of a small basin's 173. It held the GIL while other requests of its process were being timed. The generators' CPU during a run halved. This makes the measurement truer, and no user's request quicker. A test shows that it still finds wrong answers |
| The generator freezes its heap before the start | One collection of it took 40 to 80 ms |
| **A node copies a cube's steps by vectors.** The compiler had kept the loop scalar for 32 bits, since a store might have changed the index | That loop was 10% of the nodes' samples for full basins, and about 7% for small ones |
| **A long answer's batches are 8 MB, not 4, and go in sections.** A first batch may also take the other twelve connections when those are less busy | By the sizes, a full basin has 21 batches where it had 36. The loops' time went from 0.87 and 1.08 of the client's unchanged reader to between 0.72 and 0.85 in six runs. The gateways' CPU in all did not measurably fall |
| **A point crosses the link in three parts, not six,** where BBR keeps the windows open | Half of the messages, and of BBR's restarts. Not timed alone. By arithmetic, two parts of a site's 50 packets stall in 0.19% of replies, where it was 0.15%. The parity adds a half and not a fifth, so a value takes 4 bytes between sites, and [not 3.2](long-links.md#parity-over-six-connections) |
| **Large calls use ordinary connections.** The callers' carriers, the nodes' tracks and the sorting of new connections are deleted | 317 lines. Ingest is level: see below |

A large call still has a connection to itself, which is dropped when it is cancelled. But its handshake now has the usual 3 s, where it had no limit. Without TLS its bytes pass through the event loop, which happens only on one machine.

| `cubelake bench ingest`, two writers, six cores; MB/s in two alternating runs | Carriers and tracks | Ordinary connections |
| --- | --- | --- |
| Fields of 15 MB, with TLS | 302, 329 | 374, 340 |
| Of 1 MB | 174, 109 | 178, 147 |
| Of 15 MB without TLS, one run | 404 | 415 |
| Of 1 MB, likewise | 149 | 132 |

## Why a small basin takes several round trips

We asked for 24 in turn over narrower links, and read the senders' windows.

| The links, MB/s | Its batch on the link, ms | Windows at the end, MB | The first five waits, ms |
| --- | --- | --- | --- |
| 1,250 | 150 | 2.0 to 3.7 | 198 to 494 |
| 200 | 175 | 0.9 to 3.3 | 247 to 333 |
| 100 | 183 | 1.9 to 2.6 | 281 to 399 |

- **One round trip is the call, and the second is for losses.** A site's 6 MB are 4,100 packets, so four are lost on average. TCP cannot deliver round them. Parity over connections would need about fifty of those.
- About 10 ms are planning, which the first batch waits for, and 20 are the threads and loops at both ends.
- **The rest is the link's rate.** A batch is passed on whole, so its bytes are paid for three times in a row: from the nodes, between the sites, and to the client.
  On the 63 machines, 18 MB must enter a gateway whose tunnel carries about 200 MB/s, of which other requests take 65. That gives 135 ms beside the round trip, where 170 to 200 were measured. This is arithmetic, and not a trace there.
- On the narrowest link the filler had held back, so the first basins also paid for opening the windows.

## What stands in the way

**The bytes' passes.** A far site's byte is encrypted three times and decrypted three times, and a near one's twice each. Each pass in a server has four copies: one by the kernel, two through OpenSSL's memory BIO, and one between its record and the message.
So a far byte is copied 20 times in the lake. Only the last kind misses the cache.

| A full basin, % of the samples, idling included | Gateways | Nodes | The client |
| --- | --- | --- | --- |
| The cipher | 8 | 4 | 8 |
| The rest of OpenSSL | 6 | 3 | |
| Copies and the heap, in libc | 21 | 11 | 5 |
| The system: sockets, wake-ups and reads | 31 | 26 | 16 |
| The system: clearing new pages | | | 30 |
| Decoding, and cutting | | 40 | 15 |
| Python | 29 | 15 | 14 |

Without any Python, the gateways and nodes would still take over 0.6 of the release's CPU. Reaching 0.5 needs a hop fewer, or nodes that send cubes as they are stored.

**One gateway's small basins** are held by its four turns for short answers. With 20 clients, a batch of its own site waited 308 to 484 ms for a turn, and was then read in 90 to 147. Its loop was 52 to 60% busy, and points beside them already took 0.15 to 0.18 s.
Six clients of full basins mostly waited for themselves, but twelve got no more. We did not trace what holds those.

**The client's receiving thread** takes 160 to 200 ms for 132 MB, where the link needs 105. [The ways to cut that](bytes-off-the-loop.md#the-client) still need a second TLS library.

**New pages.** Filling 700 MB took 83 ms when they were new, and 34 when they were used again. But it took 1,204 ms the first time, apparently since the VM's host had to supply them. That may be why a full basin is slower in the mix than alone.

## The options that were not taken

| Option | Verdict |
| --- | --- |
| Using an answer's matrix again | It saves 4 ms of a small basin, and only in a loop. A client would hold up to 512 MB after dropping its result |
| Handing OpenSSL its records without a copy | Not built. It saves only copies within the cache, which are about 3% of the gateways' CPU by arithmetic |
| More turns for short answers | Not tried. They are what keeps basins from delaying points |
| Later health checks by the client | Not built. It makes one for nearly every answer that takes over 0.1 s, at perhaps 3% of a busy gateway's loop. But it would leave a paused gateway later |
| A library for the client's HTTP | Not taken. Reading a point's bytes took the client's own code 0.9 ms of CPU, urllib3 1.5 and httpx 2.2. A full basin's took 129, 142 and 329, on a busy machine. The own code is `http.client` with the watch for a silent gateway, which a library would need too |

## Wrong guesses

- We expected one hot spot in the client's point. Its 5.6 ms are spread over about 3,000 calls, and no function has a tenth.
- We expected TCP's buffers to cap one gateway's small basins. The phases showed that it was the turns.
- We expected the decoder's scalar path for masked records to matter. Its time is in the stores.
