# Sizes of work

## The problem

Limits bounded one request, and queues counted requests. But 100 bytes can ask for a gigabyte and ten seconds, and four threads
served everyone in order. `benchmarks/neighbours.py` times points while one analyst keeps eight of the worst requests in flight,
and a sampler of the gateway's stacks showed where its loop stood still.

Three sites, 60 ms apart, shared eight busy cores. Each figure is one run of 400 points, so p99 is rough. Alone it was 78 to 143 ms.

| Beside | p99 before, ms | After | Gateway before, GB | After | With its children |
| --- | --- | --- | --- | --- | --- |
| A grid of 3.8 million points | 8,368 | 90 | 1.4 | 0.86 | 1.7 |
| The globe, 12.6 million cells | 2,569 | 124 | 3.8 | 0.75 | 1.5 |
| A box of a million cells | 15,470 | 129 | 2.5 | 0.31 | 0.7 |
| A box of 120,000 cells | 317 | 144 | 0.28 | 0.14 | 0.4 |
| Fractions of a zigzag of 80,000 vertices | 1,888 | 123 | 1.4 | 0.13 | 1.6 |
| Fractions of a tangle of 20,000, which gets 413 | 426 | 109 | 3.0, and growing | 0.12 | **2.35** |
| A million vertices | 8,702 | 130 | 0.54 | 0.24 | 0.8 |
| Fractions of 99,000 regions | 5,278 | **774** | 2.3 | 0.66 | 2.0 |
| 100,000 points | 365 | 133 | 0.39 | 0.16 | 0.6 |
| 100,000 members that are not stored (before: 120 points, on another machine) | 4,277 | 89 | 0.21 | 0.16 | 0.7 |
| Five million times that are not stored | Most points failed | 91 | 0.49 | 0.14 | 1.2 |
| 2,000 subscribers | Most points failed | **200** | 0.25 | 0.29 | 0.6 |
| 2,000, each with its own selector | Points failed; p50 11 s | 110 | 0.25 | 0.27 | 0.5 |

The subscribers' figures leave out the five seconds in which they all arrive, when a point waited up to 0.4 s.
The grid and the zigzag take longer than a run's 20 s, so only their selecting was timed.

## Options

| Option | Verdict |
| --- | --- |
| Estimate each request's cost beforehand | Not built. It depends on grids that only the sites know, and the estimate would repeat the geometry |
| A fair queue before the threads | Done, and needed. But it neither bounds memory nor frees the GIL, and a thread cannot be stopped |
| Everything in child processes | Not built. A child takes a second to start, and each basin would be pickled twice |
| **Work charges before each step, and starts again when it outgrows its size** | Chosen. The checks of limits already stood where memory is about to be spent. What is thrown away is at most the smaller size |

A site could escalate by itself, but then nothing bounds what the entry gateway holds. If sites held room until the answer was sent, two
requests could each hold what the other waits for. So the entry gateway takes the place, and names the size. It travels among `tolerated`, which an older site ignores.

How often an outline crosses itself cannot be counted cheaply, so there only the child's cap is a bound.

## Each change

- **Sizes, children and cells sent once** went in together, and made most of the table. Each site used to send the same cells, up to 480 MB, and each was copied several times on the loop.
- **Judging** chose its thread by what the sites held, so a request for what nobody holds ran on the loop. It now charges too: the rows for members and times.
- **Locating interpolation's cells in batches** cut the peak of selecting from 1.76 to 1.13 GB. Encoding them still takes it to 1.59.
- **Cycles kept arrays.** The error that stops a piece of work held its frames. The 120,000 cells took 0.67 GB, and 0.14 once that was mended and they were no longer selected twice.
- **At most 200,000 segments in a call to a node** took the regions' p99 from 998 to 319 ms, in runs of a minute on another machine. Breaking a cycle of closures took the gateway from 1.5 to 1.3 GB there.
- **Subscribers** at one position share a poll. Events are right whenever they were found, but "none" counts only from a poll that looked after the call came.
  A turnstile lets the rest onto the loop one at a time. The two were not timed apart, but the row for own selectors shares nothing.
- **8,000 idle connections** took a node 553 MB, and it kept 398. With one buffer for all, they take 25 and it keeps 4. With TLS: 419 and 419, now 111 and 14.

## Wrong guesses

- Making everything over 30,000 cells medium would have cut the 24 answers that an analyst may have open to 4. A test of stalled readers caught it. Such cells now travel apart in a small request too.
- The gateway that grew by megabytes a minute had no leak that tracing could find. Caches were filling with plans that are never used again, and glibc kept the heap's holes.
  In 35 minutes of the mix with rolling ingest, three untraced gateways went from 154-170 MB at the fifth minute to 180-194, and nodes were level from the tenth. Plans now go five minutes
  after their last use, and the heap is trimmed each minute. Four gateways then stayed within 135-164 MB from the third minute to the nineteenth.

## Still open

- No run of an hour has been made. A gateway's objects still grew by 3,000 to 6,000 a minute in the nineteenth minute. The 10,000 uploads that a catalog remembers explain about half, and end after 33 minutes.
- The regions still stall the loop for 0.4 to 0.8 s. The ranges of a fine grid, up to 100 MB, are encoded there for each call to a node.
- Waking the 2,000 sharers of a poll still stops the loop for 40 ms. Waking them one by one gave a p99 of 206 to 291 ms in three runs, but that was before [the collector was tamed](#the-collector-and-a-crowd).
- Subscribers who each extract their own point at every step are a burst of ordinary requests, which others queue among.

## The collector and a crowd

A point waited 200 ms beside 2,000 subscribers, and we did not know why. A callback on Python's collector showed it: at every step, one collection of young objects took 116 to 222 ms and freed nothing.
The collector counts objects made less objects freed. A subscriber's next call replaces its last, so the objects of all 2,000 piled up as young ones without being counted.

| Collect the young objects | A point's p99, in single runs on a busy machine |
| --- | --- |
| Never by hand | 208 ms |
| At every 100th poll | 180. All calls have arrived before the first of them polls |
| At every 100th arrival | 135. Answering and polling make objects too |
| **At every 250th turn that had to wait at the turnstile** | 121. A lone subscriber never waits, so it causes none |

On an idle VM of eight cores, three alternating runs of `benchmarks/neighbours.py DIR subscribers --seconds 45` gave 211, 197 and 203 ms before, and 114, 116 and 113 after.
The longest wait, while the crowd arrives, stays at 0.4 to 0.5 s. Collecting now takes more time in all, and other requests' objects grow old sooner while a crowd passes.
