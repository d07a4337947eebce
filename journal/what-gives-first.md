# What gives first, between 500,000 and 1,000,000 requests an hour

## The question

[The last table](time-after-tracks.md) showed that every phase which passes through a gateway grows tenfold at 1,000,000 an hour, and that slow generators spoil the p99.
It could not tell a gateway's event loop from the tunnels that carry its traffic, or from the cores that the hosts steal. One machine has neither tunnels nor stolen cores.
So we ask on separate machines: how busy is each loop, and with what? What does a plain TCP call wait on the same machines at the same time? Do six gateways a site carry 1,000,000 an hour?
The nodes used a third of a core, so machines of two cores will do for them here.

## The answer

**The gateways' event loops give first.** At 1,000,000 an hour, each of twelve loops ran for 0.62 to 0.86 of every second. It waited for a core, or lost it to the host, for most of the rest, while its machine left a third of its cores idle.
Plain TCP calls from the same machines still took 7 to 10 ms, where the lake's calls to nodes took 160. So the tunnels are not the limit.
**Six gateways a site answered every request at 1,000,000 an hour,** and no value was wrong. No run was within the design's table.

The machines set a floor too. At 500,000 an hour, a call of 100 bytes within a site took 3 to 10 ms, and 24 to 59 at the p99. A point needs one to its gateway and then the slowest of about twelve to nodes, so the limit of 70 ms, which assumes 3.5 each, is nearer 85 under this load.

## The method

The lake, the links, the load and the limit are those of [the first table](where-the-time-goes.md#the-lake), and the build is 32c2e708. The 42 storage machines had two cores, and there were twelve generators of six cores.
Each number of gateways had a new lake, with no second copy and no open connection at first. Each run lasted 30 s, and was made once.
In runs 1 and 2, `py-spy record --nonblocking` sampled one gateway at each site. The plain calls were `python -m benchmarks.machines tcp --size 100 --pause 0.05`.

| | [1](what-gives-first/1-4-gateways-500k.txt) | [2](what-gives-first/2-4-gateways-1000k.txt) | [3](what-gives-first/3-6-gateways-500k.txt) | [4](what-gives-first/4-6-gateways-1000k.txt) |
| --- | --- | --- | --- | --- |
| Gateways a site | 4 | 4 | 6 | 6 |
| Requests an hour | 500,000 | 1,000,000 | 500,000 | 1,000,000 |
| Refused, unanswered or wrong | 0 | 0 | 0 | 0 |
| p50, s: point, small, full. The limit is 0.07, 0.16, 0.72 | 0.23, 0.74, 2.8 | 1.5, 6.6, 19 | 0.15, 0.58, 1.8 | 0.28, 0.77, 3.0 |
| p99 | 0.71, 2.1, 5.6 | 4.1, 17, 32 | 0.47, 1.6, 4.2 | 1.0, 2.5, 9.5 |
| **A point, ms: typical / slowest 1%** | 227 / 843 | 1,487 / 4,664 | 155 / 538 | 278 / 1,152 |
| The client, its link, and the entry's socket | 45 / 326 | 325 / 2,491 | 24 / 192 | 64 / 459 |
| The link, and the gateways' loops | 89 / 131 | 325 / 363 | 73 / 140 | 91 / 236 |
| Waiting for that site's siblings | 21 / 49 | 199 / 370 | 19 / 24 | 34 / 81 |
| Queueing and routing there | 22 / 74 | 264 / 435 | 8 / 67 | 34 / 169 |
| Until half of its machines were done | 21 / 52 | 156 / 243 | 11 / 42 | 25 / 98 |
| Until 90% were, and the last | 32 / 79 | 168 / 252 | 20 / 58 | 34 / 103 |
| - of which a machine computed, or was on disk | 2 / 2 | 2 / 2 | 2 / 2 | 2 / 2 |
| **Cores of the mean gateway's machine**, of 4 | 1.57 | 1.88 | 1.10 | 1.64 |
| - the gateway | 0.74 | 0.95 | 0.55 | 0.83 |
| - **its loop, running** | **0.58** | **0.77** | **0.46** | **0.65** |
| - its loop, waiting for a core | 0.08 | 0.09 | 0.04 | 0.08 |
| - stolen, of the four | 0.63 | 0.81 | 0.62 | 0.52 |
| Cores of the mean node | 0.18 | 0.20 | 0.17 | 0.24 |
| A plain call to a node, ms, by site: p50; p99 | 3-5; 28-41 | 7-9; 38-54 | 4-10; 24-59 | 4-8; 25-52 |

The commonest cause among the slowest 1% of points was the first of those phases, in 18 of 39, 60 of 75, 18 of 38 and 29 of 76. It includes the time that a request lies in the entry gateway's socket, so a busy loop shows there too.

## What the loops did

These are shares of [the loops' samples](what-gives-first/loops.txt) in runs 1 and 2. A request cost the loops 50 ms in all at 500,000 an hour, with the side load.

| Share | Work |
| --- | --- |
| 21% | The event loop itself, with its system calls |
| 18% | Routing reads to places, and sending them: 16 calls to nodes for each request |
| 11% | TLS of short messages |
| 5% | TLS handshakes, although the run had no fault |
| 5% | Planning and judging |

The rest is spread thinly. Our guess had been that the running simulation made plans miss their caches, and it was wrong: **the cost follows the number of messages.**

## What follows

1. A gateway's machine has idle cores, and one loop cannot use them. Several gateways on each machine would, but each further gateway now makes every read dearer: eighteen loops used 8.3 cores where twelve used 7.0. So freshness must stop asking every sibling.
2. Each message to a node must cost less, and connections must stay open.
3. Admission must see the loop's own queue. In run 2 it refused nothing, while points waited 1.5 s.
