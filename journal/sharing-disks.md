# Sharing a hard disk

## The problem

The target is one site of 14 nodes, each with a disk of 150 operations and 200 MB a second. It serves 50,000 requests an hour, each for a third of
the fields, and takes in 5 MB/s a node. Points are to have a p99 of 0.15 s. With cubes alone it was 4.5 s, and a full basin took 15 s.

The arithmetic said that there was room. A point reads 32 chunks, a small basin about 130 and a full one 400, which is 45 reads a second on each disk.
Ingest and sealing move about 55 MB/s on each, which is 14 transfers of 4 MB and 37% of a real disk's time. So the disks should be two thirds busy.
The waits came from the order of the work, and from rules that took a busy disk for an ill one.

## The disks of the trial

They were flash, held to a rate by the VMs' host. We first measured what that means.

| Tried | Found |
| --- | --- |
| Random reads of 64 kB | 15 take 0.1 ms each, and the next waits 100 ms. So it goes on |
| Long transfers | One operation moves at most 254 scattered pages, or 4 MB of huge ones |
| An append and its sync | Three or four operations |
| The watchdog's probe, a new file every 2 s | Eight operations, so 3% of the disk. In place it takes two |

A real disk takes 7 ms for each read, and never stops for 100. So we also built [model disks](../tests/scheduling/spindles.py), which run in the simulator's time.

## One queue for each disk

| Option | For | Against |
| --- | --- | --- |
| The kernel's I/O priorities | No code | They need BFQ, and know threads, not analysts |
| Return every cache miss to the event loop, and queue it there | No thread waits | A second plan and a copy for every cold read. Sealing and writes would need another way |
| **A thread takes a turn just before it would wait for the disk** | One place for all disk work, in C and Python. Cached reads never reach it | Waiting threads are needed, so pools grew fourfold, and one analyst gets a quarter |

The queue measures the seconds that the disk is busy for each read, and gives it 40 ms of work at a time. Below, a reader of whole fields keeps 1,024 reads
waiting. Figures are the share of the disk that it gets alone, and the p99 in seconds of points beside it, from [model.py](sharing-disks/model.py).

| Given at once | One disk | Twelve striped | Flash |
| --- | --- | --- | --- |
| Everything, as before | 95%; 7.2 | 98%; 0.68 | 92%; 0.035 |
| 20 ms | 100%; 0.035 | 47%; 0.034 | 82%; 0.020 |
| **40 ms** | 100%; 0.049 | 60%; 0.055 | 92%; 0.031 |
| 80 ms | 100%; 0.091 | 67%; 0.096 | 92%; 0.029 |

Twelve disks lose a third, since a turn ends only with its slowest disk, and these reads fall at random.

Next is whoever has had the least in the last few seconds. We did not use the gateways' start-time queue, since a basin's first turn would tie with a point's.
Syncs hold no turn, except those of drafts: a slow one would hold up reads that the disk could serve meanwhile.

By that rule alone, ever new analysts with short reads starved ingest on an overloaded disk, and a step timed out after 40 s.
So ingest and upkeep are each owed an eighth, and a turn moves up as it waits.

On flash the queue has a small price. These are the nodes' CPU in ms for 8,000 cold fields, as means of 40 requests, in three alternating runs on a busy machine.

| | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Before | 6.9, 5.3, 6.7 | 16, 14, 23 | 92, 77, 103 |
| With the queue | 7.0, 8.9, 7.6 | 16, 23, 22 | 104, 127, 117 |

Warm requests, which take no turn, moved nearly as much: a full basin took 55, 62 and 74 ms, and then 60, 75 and 73. So the price is about a tenth, and these runs cannot say more.

## Turning a series' stripes

One disk had all of a place's stripes, and read them in a row. Now each stripe can start at another of the same 13 disks.
These are p99 in seconds for points, small basins and full basins on model disks, from [turning.py](sharing-disks/turning.py), with a point's calls.

| Stripes turn | 14 nodes of one disk | 100 nodes of one | 100 nodes of twelve |
| --- | --- | --- | --- |
| Never | 0.22, 1.7, 4.9; 4 calls | 0.12, 0.71, 2.6; 4 | 0.05, 0.40, 0.85; 4 |
| Every fourth | 0.14, 1.2, 3.1; 6 | 0.08, 0.54, 1.4; 8 | 0.04, 0.31, 0.59; 8 |
| Every second | 0.10, 0.77, 2.0; 10 | 0.06, 0.37, 0.75; 15 | 0.04, 0.22, 0.47; 15 |
| Each | 0.08, 0.54, 1.5; 13 | 0.05, 0.25, 0.59; 25 | 0.04, 0.21, 0.39; 25 |

On flash it only costs. On the 14 VMs, unheld, two runs of 400 cold points each made 12.6 calls and not 5.8. Their p50 went from 33 and 34 ms to 36,
and their p99 from 61 to 109 and 138 ms. On three sites of six nodes, the nodes' CPU for a point went from 32 to 53 ms.
We first turned everywhere. Now stripes turn only where the site's usual disk takes over 2 ms for a read, when they are sealed.

## Each change on the held disks

Each row is one run at 50,000 an hour, with every answer checked. A run has 5 to 18 full basins, so their p99 is the slowest.
The last five rows are slices of two runs, in which the queue changed its rule every 45 or 15 s. In the first of those the marks of slow writes still misfired.

| Change | Ingest | Point p50 | p99: point, small, full |
| --- | --- | --- | --- |
| None. Eviction also dropped what sealing had read ahead, which made it worse | 15 MB fields | 0.33 | 4.5, 4.7, 21 |
| The queue | The same | 0.12 | 0.58, 3.1, 18 |
| Batches end with stripes, and give up their turns while they wait | None | 0.13 | 1.1, 5.8, 12 |
| Stripes turn | None | 0.069 | 0.48, 2.0, 8.5 |
| The same | 15 MB fields | 0.15 | 0.40, 1.9, 3.5 |
| Merging in order, reading through gaps, less bypassing the queue, patient hedges | The same | 0.15 | 0.51, 1.6, 1.4 |
| The same, and a depth of 4 | The same | 0.12 | 0.37, 0.79, 1.2 |
| The same code, at its own depth | 100 MB fields | 0.091 | 0.23, 0.61, 0.50 |
| A depth of 4 | The same | 0.10 | 0.29, 0.93, 0.90 |
| Large work paced at 130 operations a second | The same | 0.042 | 0.18, 0.75, none |

[Another page](flash-tier.md#earlier-trials-without-flash) has the last runs, which miss the target. They took in 15 MB fields, since 70 MB/s of 100 MB ones is only three streams.
Those lay on at most nine disks, of 22 GB, which nearly filled. One such run, with pacing, had a point p50 of 0.043 and a p99 of 0.86, 1.7 and 3.3.
Its slowest points came while a node deleted 3.2 GB of copies, which takes no turn. At 100,000 an hour its points had a p50 of 0.051, but basins waited 40 s.

In the run beside whole fields, four of about 55 downloads were refused as incomplete.
Older steps were expiring then, but we did not check that those were the ones.

## What misfired

| Rule | What it did on slow disks | Now |
| --- | --- | --- |
| Long answers slow down when short ones take 0.45 s | It took the disks' time for a full link, and read a full basin one batch at a time | A batch says how long it waited for disks |
| A gateway reads four batches at a time | Four that waited for a disk held up all basins | A batch's turn ends after 50 ms. Whole fields have turns of their own |
| A write of 0.25 s and ten times another's marks its node | Open volumes closed after a few steps. In 80 s, 99 short stripes were sealed or merged, and large reads tripled | The limit follows the site's usual disk |
| A read is hedged after 40 ms + 3 × its p90 | Nine calls in ten take 10 ms and the rest 100, so rebuilds began for nothing | The usual disk's longest wait is added |
| A few layers of a stripe are read by skipping | A basin made a read of 1 kB for each chunk | A slow disk reads through gaps of 256 kB |
| The oldest 32 shallow stripes merge | In a bulk load some were still being sealed, so deep stripes overlapped in time and were read twice | A merge waits for them |
| Asking the page cache for a range | On new kernels a miss starts the read, which then has had no turn | A slow disk's node asks `cachestat` first |

## Pacing is a setting

A smaller depth did not help on the held disks, since any burst of 16 operations stops them. Keeping large work under their rate did.
A node could learn that rate from the stops. But flash on a busy host pauses in the same way, and a wrong guess would hold it to a hundredth of its speed.
A real hard disk gains nothing. So `disk_operations` must be set.

## Pacing, a second time

With pacing, points still had a p99 of 0.24 s. We traced every turn, and also noted what a node's threads were doing whenever a point's call or the event loop was 80 ms late.

| Found | Change |
| --- | --- |
| Syncs took no turn, but use three operations each | On a held disk a sync waits for its share of the rate, and then runs without a turn |
| A transfer of 4 MB was charged four operations, and took one or two. The pacer was 82% busy at a disk that was 66% busy | Operations and bytes each have their own rate |
| Upkeep used up the disk's burst, so a basin's nine reads took four turns of 25 ms or more | Upkeep and ingest may not borrow. Basins may borrow 30 ms, and points 80 |
| A scrub held the last reference to a deleted volume, and closed it on the event loop. Freeing its blocks took 0.1 s | Only threads hold the file |
| A hedge began after one stop of the disk, and its rebuild stopped other disks | Where disks seek, a hedge waits for 20 more seeks |

Each row is one run of 100 or 120 s at 50,000 an hour, beside 70 MB/s of ingest. The changes came in groups, and the second row also has [the nodes' new way of reading](read-cpu.md), so no single change's gain is known.

| | Point p50 | p99: point, small, full |
| --- | --- | --- |
| Before | 0.040 | 0.24, 0.77, 1.4 |
| Syncs are charged, but do not wait | 0.037 | 0.20, 2.0, 3.7 |
| Syncs wait, two rates, basins borrow, and turns may use all of the rate | 0.051 | 0.27, 0.65, 1.7 |
| Turns use nine tenths again, less is borrowed, scrub and hedges are mended | 0.040 | 0.21, 0.62, 1.7 |
| The same, without tracing | 0.037 | 0.18, 0.85, 1.3 |
| The same code without `disk_operations` | 0.10 | 0.44, 1.3, 1.5 |

Two guesses were wrong. Charging syncs without making them wait let 500 log entries in a row stop ingest for 13 s. And [the model](sharing-disks/held.py) said that the whole rate was
best once syncs were counted, but it has none of the file system's own operations, which then emptied the real disks' buckets.

Of the points that were still late, most fell in a few seconds in which six or seven VMs' disks took 0.1 to 0.4 s at once, or a whole VM stood still for 90 ms.
We think that is their shared hosts, and did not go further. At 100,000 an hour the disks were full, ingest fell behind, and 3% of the requests were refused.

Flash that sealed on a busy machine measured over 2 ms a read, so its stripes turned for good, and a point made 16 calls and not 8. A hard disk measures 5 ms or more, so stripes now turn from 4 ms.
A measure that a busy processor cannot move would be better.

## Cost

`cost` charged 5 µs a field whatever its form: 0.44 s for a point that takes 0.01, and 0.2 s for a whole field that a hard disk reads through 100 GB for.
It now works out chunks as sealing would. For 512 steps in the true-size layout, its bytes were 0.90, 0.97 and 0.94 times those that a point and the two basins left in the page cache.

## Left

- A stripe is built on one node, whose disk reads it three times and writes it once.
- A held disk that is lightly used seems fast: 0.7 ms a read at 50,000 an hour. So without `disk_operations` its stripes may not turn.
- Deleting a large file takes no turn, and a cancelled read still takes its own.
- Each entry of the log takes three operations on each of its three nodes, so a site commits at most about 40 a second.
- Small appends take two syncs, of the data and of its table. With 100 MB fields that is under 1% of the operations, but at 40 small fields a second it would be 9%.
