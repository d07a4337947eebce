# A leaner gateway

**A point now takes the gateways 0.80 of the released CPU, or 13.8 ms. The aim of 8 ms is missed, and so is that of 2,500 Python calls.**
These changes took the calls from 4,150 to 3,200. With the routing of [second copies](second-copies.md) they were 2,930, before the last cut below.

## The problem

Points are 90% of the main job. After [the one call](one-call-a-machine.md) they still cost the gateways what they had in the release, about 16.5 ms, and each gateway is one event loop.

## Where it went

The lake had three sites, each with two gateways and one node of eight disks, with TLS and etcd, at nside 32. It had no running simulation, and each point began on another date.
"Before" is af36f03a, and "after" is that with this page's changes alone. The entry's column includes its own site's reading and its sibling's answer. The other two sites are added up.

| One point, less idling | Entry: before | After | Two far sites: before | After |
| --- | --- | --- | --- | --- |
| Python calls | 2,520 | 1,860 | 1,630 | 1,330 |
| Tasks | 7.5 | 5.3 | 6.8 | 5.1 |
| Other futures | 9.2 | 9.4 | 6.6 | 9.4 |
| Timers | 10.1 | 8.1 | 4.1 | 5.0 |
| Turns of the loop | 16 | 15 | 16 | 15 |
| System calls | 67 | 59 | 49 | 44 |
| - reads and writes | 14 | 14 | 18 | 17 |
| - `getpid`, by asyncio | 26 | 19 | 11 | 5 |
| - `futex`, for the log's thread | 7 | 6 | 6 | 8 |
| Wake-ups | 6.8 | 6.7 | 8.3 | 8.4 |

By `perf`, 68% of the time was the interpreter, 13% the system and 4% TLS. **A Python call took 3.7 µs, where a warm one takes about 0.15.** No line of ours but the sockets' took over 1.5%.
[The sampler](cost-of-a-point/sampler.c) divided the time as follows, once the first change below was made.

| Part | % |
| --- | --- |
| Fifteen messages sent and fifteen received: the loop, the system, TLS, framing and dispatch | 34 |
| Planning at three sites | 12 |
| Locating, routing and noting the calls to nodes | 15 |
| HTTP with its middleware, admission, and making the answer | 7 |
| Site streams, races and snapshots | 12 |
| The cell and its batch, three times | 4 |
| Judging | 4 |
| Three lines of log, the metrics and usage | 3 |
| Parsing | 2 |
| The token, twice | 2 |
| Rounds and the rest | 5 |

## Each change by itself

The counts are for all six gateways, from 150 points on a busy machine. What is subtracted for idling moves them by up to 150, so the last four counts are estimates from the tree of calls.

| Change | Calls fewer | What else |
| --- | --- | --- |
| A round is futures and one timer, with no task, race or lock. A pin is one object, and a snapshot keeps no stack of callbacks | 270 | Four tasks fewer. An early read is also kept if the new plan has the same fields, as when a running simulation gains a step that is not asked for |
| A site's plan is kept for all dates that take the same steps there | 200 | A site whose streams lie wholly within the dates skips two thirds of its planning. Here that is one site in three |
| A token's revocations are checked once until they change. The site's time is voted on once a second, unless the token is near its expiry. Usage is counted without `Counter` | 160 | The vote went through every machine of the site, and each check made an HMAC |
| Results are kept in order, and short lists of series are decoded once | 170 | |
| The client sends a short request in one write | 10 | The gateway woke twice for three requests in ten |
| The kernel weighs a plan's fields, and less is asked of each disk and series | 150 | NumPy took 0.13 ms of each cold plan |
| Memory that is in use goes on huge pages | 0 | See below |

**Huge pages.** An earlier trial had found no clear gain. We ran processes side by side, each parsing a request after a sleep of 20 ms, 800 times. Plain ones took 492 and 504 µs, and those whose heap had been collapsed 453 and 456.
`PYTHONMALLOC=malloc` added nothing to that. Every server now collapses what is already resident, 10 s after its start and then each minute. We did not time it apart in a lake.

## Beside the release

A quiet machine of 32 vCPUs ran each version in turn on a lake of its own, with `benchmarks/read_cpu.py LAKE --rounds 1 --seconds 8 --cases point`. Reads were cold, one simulation was running, and every answer was checked.
74a1d364 has the other work on routing, TLS and nodes too, so this is not the gain of this page alone, which was never timed on a quiet machine. The host withheld 112 s of CPU in its third run.

| Three runs, ms | 8d14093c | 74a1d364 | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| Gateways | 17.2, 17.2, 17.3 | 13.8, 13.6, 16.9 | 0.80 | |
| Nodes | 18.1, 19.5, 19.2 | 8.7, 9.0, 11.6 | 0.47 | |
| Both | 35.3, 36.7, 36.5 | 22.5, 22.6, 28.5 | 0.62 | 0.45 |
| The typical wait | 20.8, 20.9, 20.8 | 16.7, 16.3, 23.4 | 0.80 | |
| The lake's CPU for a small point, with one gateway | 2.5, 2.6, 3.0 | 2.7, 2.3, 3.8 | | |
| With eleven | 6.6, 7.1, 6.9 | 6.3, 6.1, 8.0 | | 1.3 times one |

Eleven gateways cost 2.1 to 2.6 times what one does. [Sentinels](sentinels.md) would have mended that, but were withdrawn.
**The profiles above had no running simulation.** With one, a plan is prepared again after each step, and routes include unsealed copies. That is the next thing to profile.

## The client

A point takes the client 3.3 ms of CPU and 1,050 calls, with cold caches, and its wait is 5 ms longer than the gateway's on the busy machine.
About 30% goes to receiving and decoding 217 kB, 22% to making the series, 14% to their values, 14% to the reply's head and 14% to the request. Nothing there was worth a change but the second write.
So the 18 to 29 ms that [separate machines](time-after-one-call.md) showed for the client and its link are mostly the link and the generator's other threads. We did not divide those.

## What failed

- **Proving kinds of series with equal times only once.** No two kinds were equal in the main job, since sums and instants are dated differently. It was taken out again.
- **Reading early without a task.** The snapshot would then be taken after the read, and not after the round, so more steps of a running simulation would spoil it. Not built.
- **A log thread that lingers,** so that the loop need not wake it. A killed gateway would lose its last lines. Not built.

**A wrong guess.** We took the count of calls for the cost. A small function that runs often is nearly free: 70 calls for each disk's wait took 26 µs, while one cold line of NumPy took 80.

## What stands in the way

What is left is flat, and over a third of it is the messages themselves. A write to a loopback socket alone takes 0.1 ms here.

| Idea, not built | Its share of a point |
| --- | --- |
| No round for a site of two gateways. Without a clock, that needs one gateway on which all writes depend | 14% |
| Framing, TLS and dispatch in C, and siblings' questions answered there | About 10% |
| Routes kept with a plan, for each range of cells that lies in the same shards. Stripes are cut at different places, and ingest moves volumes all the time | Up to 8% |
| One call for a point where two shards' zones overlap, which is one site's read in five | 4% |
| The cell found once, at the entry | 2% |
