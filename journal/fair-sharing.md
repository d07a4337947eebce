# Fair sharing without rate limits

## The problem

A full basin costs the nodes about 40 times what a point does, and ships 200 times the bytes. One
analyst who keeps a few in flight can take every core. Yet a lone user of an idle lake, or a script
on a shared token, must not be refused for being fast.

## Options

| Option | Verdict |
| --- | --- |
| A token bucket for each analyst | Not built. It needs a rate that suits every size of site, it refuses on an idle lake, and gateways would have to share the buckets. |
| Queues ordered by cost so far | Chosen. They hold nobody back while there is room, and need no state beyond the requests present. |

Cost is known only after planning, so the fair queues are at the site that reads. The entry gateway
limits only how many requests an analyst has open.

## Drawing answers instead of pushing them

Large answers could stream from a site under a credit window. Instead the entry gateway asks for
numbered batches, so the transport needs only single calls with cancellation. Back-pressure, spreading
over eight connections and dropping read-ahead for a stalled client all follow, since a batch can be
asked for twice. The first four are asked for along with the share, so a basin still takes one round trip.

## What was wrong at first

- **Counting requests did not refuse overload.** With the machine at a load of 140, the mix at 500,000
  an hour had a point p99 of 9 to 16 s and no refusal: 512 requests a gateway is many seconds of queue
  when the CPU is gone. A lower count would refuse healthy traffic while a cut-off site keeps requests
  open. The event loop's own lateness tells the two apart, so it now drives refusals.
- **Hedging waited for the wrong time.** The estimate assumes the byte index, 5 µs a field. The series
  copy takes 0.05 µs, so a stalled node was given 0.2 s. Gateways now learn the ratio.
- **aiohttp's waiters for a full socket share one future.** A timeout in one feed cancelled it for all,
  and ended the answer. The test of stalled readers found it.
- **Asking each site whether a request was ambiguous,** to spare a read, took 12% of a gateway's time
  under a profiler. The read that it spared is at most 2 MiB. It is gone.

## Refusals that took seconds

The generator was suspected, since it shared the lake's cores. `benchmarks/overload.py` has a core of its own, and
tells new connections from kept ones. Refusals on kept ones took 0.2 s at p99, and on new ones 2.8 s.

- **libuv accepts one connection for each turn of the loop.** At 50 ms a turn that is 20 a second, and clients open
  more just when answers are late. The listening socket is now served 32 times over, through duplicates. An accept
  loop of our own would also have had to handle a full descriptor table and failed handshakes.
- **Strain showed too late.** That alone left a p99 of 2.7 to 3.4 s at a higher rate, all from the first seconds. The
  median of nine probes moves after five late turns, by when 150 requests were in. Now one late turn stops
  admission at 32 analysts. Counting analysts spares a lone script with many threads after a single stall.

A refusal also no longer waits for its request to be parsed. At 400 requests a second on two cores, alternating:

| Points, in trials of 10 s | Before | After |
| --- | --- | --- |
| p99 of a refusal, s | 8.3, 7.0, 6.6 | 0.85, 0.47, 0.84 |
| The same on kept connections | 0.27, 0.25, 0.60 | 0.45, 0.38, 0.51 |
| p99 of an answer, s | 16.0, 9.9, 9.7 | 3.2, 1.7, 1.9 |
| Answered, including those that came long after the trial | 720, 575, 424 | 426, 563, 489 |

A request that is let in and then waits out a site's queue is still refused late, after that second and its way there.

`tail-latency.md` has the figures under load.
