# The worst gaps beside the main job

## Problem

The main job takes about 0.2 µs a field, and everything had been tuned to it. `benchmarks/everything`
times each other feature on inputs that nothing was tuned to. Figures below are single runs on 8 cores
of a shared AMD EPYC VM. [The manual](earlier-figures.md#every-feature) has the full table.

| Gap, worst first | Before | After |
| --- | --- | --- |
| A point series of 2,000 JPEG 2000 fields | 11.2 s | 5.4 ms |
| The same in complex packing | 2.2 s | 5.7 ms |
| An ensemble's first step, 5,000 variables | 65 s | 3.5 s |
| Its second step | 65 s | 2.0 s |
| A later step as a file, by the command | 54 s | 3.7 s |
| 40,000 fields of 5 kB, one gateway (two runs each, alternating) | 8.6, 8.5 s | 7.4, 6.6 s |
| The gateway's CPU for those | 9.7, 10.1 s | 6.9, 6.4 s |

## Packings that only ecCodes reads

The series copy left them out, so each read decoded every field whole: 1.2 ms for complex packing and
5.7 ms for JPEG. Threads could divide that by four at best, and decoders of our own would have to match
ecCodes in each of six templates.

All six hold scaled integers, though. So a build decodes each field once with ecCodes, recovers the
integers by rounding, and writes them as simple packing to a scratch file. The kernel reads that back,
and the field joins the copy only if every bit equals ecCodes' value. No stored format changed.

The price is a decode on each of the three nodes, in the background, and a copy that is larger than
such well-compressed fields. The read's estimate assumed a byte index and would have sent sparse
requests back to ecCodes, so restated segments now skip it.

## First sight of a variable

A header cost about 11 ms in one child process, and a profile showed no single cause: two handles, six
searches of the parameter tables, and Python's binding. Step 0 and later steps have different
signatures, so an ensemble paid twice. The client paid again when it sorted a file.

Members differ in one octet. Once ecCodes has read two members and found that only `number` differs,
the cache predicts the others. Member 0, and fields with `realization`, always go to ecCodes, since
their keys follow other rules. Levels are not predicted, because a level can select the parameter.
A further child now starts after each 100 misses, up to four, so a plain stream still has one.

Uploads waited for ecCodes on the threads that also select cells for reads. They now have their own.

## Small fields in bulk

Preparing a field took 30 µs alone, but the gateway spent 240. Nine tenths of its threads' samples were
in `build_index`, waiting to get back the GIL that it had released twice for 10 µs of work. It now keeps
the GIL for small messages. What is left is Python spread evenly over splitting, naming, placing and
the receipt.

## The fixed cost of a request: little of it is HTTP

On three busy cores a request for one field took 7.2 to 8.4 ms, of which the gateway's own log gave 5.6 to 6.2.
A bare call through the same client and middleware takes 0.3 to 0.6 ms. Three changes were built and dropped.
The first two were drawn at random for each request against one gateway, in two runs:

| Median, ms | One field | The point series |
| --- | --- | --- |
| As it is | 7.35, 7.82 | 14.5, 16.9 |
| The client sends head and body in one write | 7.34, 7.79 | 14.5, 17.1 |
| The gateway sends a small answer in one write, with a length | 7.57, 8.06 | 15.3, 18.3 |

One write is slower, probably because the client otherwise parses the head and decodes while the gateway still
writes. The third placed a frame's rows by series instead of row by row. A profile gave that a quarter of a basin's
reading thread, yet it gained nothing: 29, 36 and 39 ms against 27, 29 and 27 for 119 cells.

Replayed from memory, the client turns the point series into arrays in 0.6 to 1.0 ms, and 987 cells in 100 to 165 ms
on three cores. Aligning the matrix to huge pages gains under 5%. Reusing a matrix gains a quarter, but the client
would keep 700 MB that its user had let go.

## A second look

On 8 cores beside a load of 70 to 200, with the package installed by pip. Ranges are of six
alternating runs, and of two for the subscriber.

| Gap | Before | After |
| --- | --- | --- |
| From a step's start to its subscriber: median; slowest of 60 | 43-55; 197-213 ms | 9-12; 52-57 ms |
| 1,000 new variables by the command, to a gateway that knows them | 7.1-12.3 s | 4.4-7.7 s |
| The same, to a new gateway | 11.8-15.7 s | 9.2-15.1 s |
| A GFS step of 344 variables, likewise | 3.5-5.8 s; 6.3-10.8 s | 3.5-4.6 s; 6.9-9.5 s |

**Subscribers.** A gateway looks at the log every 50 ms while a subscriber waits, and else every 250. It chose
right after a look, often the one that had just sent its subscriber away. It now naps for 50 ms at a time.

**New variables.** The client now puts off those after the sixteenth, and names them in runs of 32 on four
threads. Further ecCodes processes warm up in the background, so no call waits for one.

| Option | Why not |
| --- | --- |
| A task for each field | An ensemble's members would all be asked before the first two had taught the cache. |
| A further process after 30 misses, not 100 | Measured: 3.2 and 3.4 s against 3.3 and 3.3. Starting one takes as long as 100 misses. |
| A lighter reading for the client, without names or grid | A profile suggests a third of the cost, but it needs a second cache, and a bad grid would be found only after earlier batches were saved. |

**Two cases are slower than in the first release,** because a series' volumes now share three nodes, and a read goes
to as few as will do. One site of four nodes, 100,800 fields:

| | First release | Now |
| --- | --- | --- |
| Three uneven hours of each day: wait; CPU of each node | 27 ms; 12, 14, 15, 16 | 50 ms; 0, 0, 0, 41 |
| A download of all: likewise | 1.8 s; 0.8, 1.0, 0.8, 0.8 | 2.6 s; 2.8, 0, 0, 2.9 |

A node reads whole fields one by one in Python, so its threads probably contend for the GIL.

## A third look, with sealed storage

Three lakes of one site and four nodes held the same fields in tmpfs: one sealed, one with `sealing=false`, and one of
commit 5a6c5d5 with its series copy. They were asked side by side, on a 32-vCPU AMD EPYC VM at a load of 25 to 55.
So the wait is rough, and CPU is the better guide. "Before" is one run; the others are medians of three.

| Gap, worst first | Before | After | 5a6c5d5 |
| --- | --- | --- | --- |
| 1,009 forecast runs through Polytope: wait, ms | 1,327 | 93 | 1,450 |
| A download of 1,000 sealed fields of 280 kB: wait; nodes' CPU, s | 3.6; 9.9 | 1.9; 3.5 | 1.1; 0.7 |
| Of 100,800 fields of 5 kB, likewise | 3.7; 7.1 | 2.5; 3.3 | 3.8; 4.7 |
| A point in 100,800 fields, with as many dates missing: wait, ms | 77 | 21 | 19 |

**Missing dates.** Nine tenths of the gateway's time was one `np.setdiff1d`. NumPy 2.4's `unique` hashes unless it is asked
for indices, which takes 38 ms for 100,000 times that sort in 0.5. The same call was in `extend`, listings, Datasets and
withdrawals, so those that can be long now use `distinct` and `without`.

**Forecasts.** The series itself already took 14 ms. CoverageJSON reads it a run at a time, and each read walked all 1,009
fragments. A series now finds its place among them by bisection.

**Downloads.** A sealed message is gathered from every piece of its grid, and neighbours in time share those reads. A batch of
2 MB held seven fields of 280 kB.

| Option, one run each | Nodes' CPU for 280 kB fields; 5 kB fields, s | |
| --- | --- | --- |
| Batches of 2 MB | 9.9; 7.1 | |
| Of 16 MB | 2.0; 3.8 | A gateway may hold 120 batches, so nearly 2 GB |
| Columns in place of tuples and a buffer for each field; 64 fields a batch, within 2 to 8 MB | 3.1; 5.2 | The guess was that 400 small fields are enough. They are not |
| Those columns, and always 8 MB | 3.5; 3.2 | Kept |

**Still slower than 5a6c5d5:**

| Case | Now | Then | Why |
| --- | --- | --- | --- |
| One sealed field of 280 kB, whole | 63 ms | 7 | A read for each piece, which is the layout's price |
| A download of 2,000 in complex packing | 0.36 s | 0.24 | Their values are decoded to fill the frames |
| A point in 100,800 fields that are never sealed; in 2,000 of complex packing | 106 ms; 1.8 s | 17; 6 ms | There is no series copy |
| `area-max` of 64 cells in those 100,800, sealed | 60 ms | 39 | Not profiled |
| Catching up with 100,800 steps | 4.3 s | 2.2 | Each event now has a position and is merged over sites. The time is spread evenly |

**The upgrade, by its own steps, failed.** They ran `deploy` first. That now gives nodes certificates that are not valid for
calling, and an old node asks its callers for one, so each node's health check waited 120 s and failed. Restarting on the
old certificates first, and deploying afterwards, went through on five loopback machines with a write and a read after each.

## Series that are not sealed yet

The 106 ms and 1.8 s above are with `sealing=false`. `worst-gaps/fresh_series.py` asks for a point every 1.3 s under default settings, on one
site of four nodes, while and after a writer saves. One run each, on four busy cores, which the first two columns mostly shared:

| The wait | 5a6c5d5 | Before | After |
| --- | --- | --- | --- |
| 100,800 CCSDS fields in one call | 26 ms, then 10 to 19 | 82 ms, then 27, and 10 to 18 within 3 s | |
| A live writer of those, with up to 4,300 saved | 7 to 17 ms | 11 to 24 | |
| 2,000 in complex packing, in one call | 1.1 to 1.8 s for 6 s, then 8 ms | 2.0 to 2.8 s for 22 s, then 6 ms | 33 ms for 13 s, then 6 |
| A live writer of those, with 1,200 saved | 0.8 to 2.9 s | 1.1 s | 28 ms |

So by default indexed fields cost little: a column has at most 4,096 unsealed steps. What remains there is two system calls a field on cold
memory, two thirds of 2.7 µs. We left it. The real gap was complex packing, in which GFS and HRRR come. The first release had it too, behind a live writer.

| Option | Verdict |
| --- | --- |
| Keep decoded fields in the node's memory | The first read stays slow, and 128 MB hold 64 global fields of a quarter degree |
| Restate each field at ingest, as its index | Twice the disk until it is sealed, and a new stored format |
| Close such volumes sooner | Sealing costs 4 ms a field, and small stripes are sealed again as they merge |
| **Decode templates 5.2 and 5.3 in the kernel** | 140 lines. It needs no index, and checks the whole message against the checksum that every index has had |

We had refused decoders of our own because they must match ecCodes. This one leaves to ecCodes whatever is unusual: no bits, secondary missing values, odd references.
Of 382 real fields from GFS, GDAS, HRRR and NDFD it took 381, with the same bits, and cut a middle cell 7 to 36 times as fast. We then flipped bits in the tables of 2,914 messages.
Ingest would refuse 724, the kernel left 765 to ecCodes, and the other 1,425 agreed. JPEG 2000, PNG and second-order packing are still slow until sealed.

Sealing such fields also made a new ecCodes message for each, in three steps. Copying a ready one took restating from 2.5 ms to 1.7.

## Catching up, again

A profile of the gateway gave a fifth of its time to spelling each step's key. It now copies the stream's key, remembers the texts of recent days
and times, and moves a bookmark by one without merging ranges. For 100,800 steps, on two cores and in two alternating pairs of four runs:

| | Before | After |
| --- | --- | --- |
| The wait, median | 4.6 s | 3.8 s |
| The gateway's CPU, with a quarter of its start | 3.5 s | 2.6 s |

The first release took 2.2 s. The rest is a few objects for each event, in the site's log, the merge and the client, which waits for one batch before it asks for the next.

## Wrong guesses

- "A command takes a second to start" was a checkout without cached bytecode. Installed, it takes 0.2 to 0.3 s.
- `to_xarray` first showed 7 s and `extract -o x.nc` 10 s. That environment had no cached bytecode, and
  was overloaded. With the cache the command takes 1.6 s, nearly all of it imports; the call takes 23 ms.
- Alternating gateways, half-missing requests and a daily series from hourly output were expected to
  be slow. None took over 35 ms.

## Left

- **Reversed dates, a call each.** 1,000 calls make 1,000 streams, and a series over them took 217 ms.
  [Planning them together](placement.md#planning) left 54 ms. The rest needs streams that can grow backwards.
- **New levels and params** cost 3 to 11 ms each, in the client and again in the gateway.
- **A table of 5,000 short series** takes 0.75 s, spread evenly over building an Arrow batch for each.
- **A tiny request** takes 3 to 6 ms, so single points and profiles miss 20 times polytope-mars. Planning
  is a fifth of the gateway's part, and selecting, the catalog read, judging and logging about 6% each.
