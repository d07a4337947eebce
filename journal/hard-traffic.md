# Requests beside the main job

**Problem.** What was timed was fast, and its neighbours were not. Thirteen kinds of request that analysts really send were tried against the least that they could cost. Most broke a rule: no Python for each start, window or run; a statistic is [computed at the data, and each cube read once](statistics-at-the-data.md); what follows from a grid and a target is worked out once; memory is returned when a request ends.

## Where they stand

These are from `python -m benchmarks.hard_traffic`, with 7f0f612b and the new code in turn, three times each. A cell has the best and the worst run.
The machine was a 32-core VM with a load of 60 to 190, which stretches CPU time by about half and waits by more. **No run on an idle machine was made**, so a near miss may be none. The release's figures are single runs of earlier scripts for the same requests, with simple packing.

| Case | The release | 7f0f612b | Now | Target |
| --- | --- | --- | --- | --- |
| A lead time along 1,460 starts: gateway CPU | 288 ms | 12 to 21 ms | 12 to 15 ms | 20 ms |
| A bystander's longest wait beside 48 of those | 4.2 s | 0.37 to 0.54 s | **0.34 to 0.41 s** | 0.25 s |
| Global daily anomalies: MB to the client and between sites | 1,795 | 1,795 | 4.9 | 10 |
| Their wait | 7.6 s | 6.6 to 11.8 s | 0.38 to 0.91 s | |
| `overall-p99`: the same MB | | 1,797 | 56 | |
| 32 whole steps: MB read, of 114 | 32 times | 3,678 | 114 | 1.5 times |
| `day-of-year-mean`: MB read, of 170 | 28 times | 5,354 | 170 | 1.5 times |
| A conservative 1° frame after the first | 5.0 s | 0.22 to 0.32 s | 0.13 to 0.17 s | 0.25 s |
| Monthly means of 5,000 new polygons: gateway CPU | 11.8 s | 10.2 to 13.1 s | **1.75 to 2.0 s** | 1.2 s |
| The same polygons again | | 7.6 to 9.9 s | 0.55 to 0.67 s | 1.2 s |
| 10,000 interpolated stations | 6.3 s | 5.6 to 43 s | 0.84 to 1.35 s | 2 s |
| 2,000 subscribers' points, over three steps a run, and in only two new runs | 6.5 s | 3.0 to 4.2 s | **2.0 to 3.7 s**, and none refused | 1 s |
| Their gateway CPU | | 13 to 18 s | 6 to 11 s | |

These lakes take long to load, so each has one run. The hourly ones are cold, and at true size.

| Case | The release | Before the planning by periods | Now | Target |
| --- | --- | --- | --- | --- |
| 30 hourly years at a point: the values, which are the limit | | 53 ms | 37 ms | |
| Their daily means | | 116 ms | 52 ms | |
| The gateway's CPU for those | 81 to 134 ms | 62 ms | **28 ms** | 15 ms |
| The gateway's memory afterwards | 1.5 GB | 289 MiB | 203 MiB | 500 MB |
| A running mean of them | 2.2 s | 0.30 s | **0.12 s** | 0.1 s |
| Over 125 cells: the values; daily means; those of the area | | 280; 304; 257 ms | 152; 185; 142 ms | |

Listing 10,000 runs took 22 s in the release, and **2.8 s** at 7f0f612b. Listing them again took 0.75 s, and straight after a restart **5.5 s**, against a target of 1 s. They were not timed again at that size, but 3,124 runs now take 1.4 to 1.7 s.
After a restart the gateway is still comparing its runs' records with the other sites', which took about half of its time.
With 50 members and 360 starts, an earlier script gave 15 ms and a bystander's wait of **0.50 s** at 7f0f612b.

With `--scale 0.1 --seed 2` every value was right too. Ten times the size cost about ten times the CPU or less, and the polygons have no cliff: 0.17 s for 500, and 0.6 s for 5,000.

## Forecast starts

Each start is a stream. Cutting took 60% of the gateway's time, judging 12% and counting usage 3%, all of it for each start.

| Option | Outcome |
| --- | --- |
| Cut all streams at once, and keep a series for each | Not built: judging and counting alone would have left 50 ms, and 50 members multiply that |
| **Join the streams into a chain, which the one cutter takes as a stream** | Chosen. 349 ms became 16 ms on one lake |

A chain holds only the steps within the leads asked for, so its cost follows the starts and not their steps. Streams with hidden, expired or left-over fields stay out of it.
All starts of a forecast are announced under one name, chained or not. A step is whole by its name and moment, so a start's side stream must not get another name than its chain.

The old fast path for short streams went. That made 1,000 whole forecasts with names of their own take 67 to 89 ms to plan, where they took 16. A plainer check brought them back to 17.

Finding which starts follow each other was then 30% of a request, and is now kept until one of them changes: 13.5 ms became 9.0. I first kept it with the prepared selection, and gained little, since each `step` is a selection of its own.

**What is left.** Joining a chain still takes 1 µs for each start. A forecast that has copies at another site still has its versions listed start by start, which was not timed. Forty-eight requests at once are 48 turns of the loop before the bystander's.

## Daily means

The planner's caches were closures over the planner, so each plan's working arrays waited for a full collection, which a gateway seldom makes.
Half of the planning was `without` and `distinct`, which sorted and searched arrays that were in order and equal. Planning alone went from 39 to 26 ms.

What was left was flat: some sixty passes over arrays with one number for each hour, at the gateway and again in the client.
An evenly spaced series now has its periods, their lengths and their due instants worked out for each period, and the schedule is asked only about its two ends. That took planning from 29 to 9 ms, and the client's CPU from 52 to 11 ms.
A site and the entry gateway also made the same plan side by side, and now one waits for the other. Neither that nor dropping the 32-bit copies of a plan showed in the CPU by itself.

The gateway still lists the inputs once, and makes a dozen calls for a point. To reach 15 ms, a plan would have to describe evenly spaced rows without listing them.

**The limit.** At true size a point's 30 hourly years are 257 chunks and 11.8 MB, against 88 chunks for the main job. The hourly values themselves read just those, so they are the limit for any way that reads every hour.
Exact daily partial results were not built. On flash, the daily means are within the main job's target. On hard disks they would take three times its reads, which was not timed, unless the series has [second copies](second-copies.md).

## Running windows

A plan gave a field a number for each window that holds it: 6.3 million for 30 years.

| Option | Outcome |
| --- | --- |
| Leave a last window to the client | Not built: it does nothing for `running-5-sum/yearly-max` |
| Groups of many windows, finished only when whole | Not built: every edge between nodes would send a whole group's values |
| **Successive windows share their inputs, and an input travels on only while a window needs it** | Chosen |

An input is in one place at a time, and carries how many windows still need it and whether its own is done. So each window is finished once, by whoever first has all its inputs.
Sharing stops where the factors of two windows differ, as in a trend, and about every 16 window lengths, so that batches can be cut there. A mean now uses the kernel's sums in place.

Over 500 cells and 10,957 days, the old and the new cascade gave the same bits:

| Stages | Before, ms of CPU | After |
| --- | --- | --- |
| `running-5-sum/yearly-max` | 56 | 55 |
| `running-30-mean/yearly-max` | 493 | 230 |
| `running-5-max/yearly-min` | 73 | 58 |
| `running-5-sum` | 51 | 57 |

A long window over few columns now takes differences of exact running sums, and windows are counted and not searched. Together they took the nodes' CPU for 24 hours at a point from 167 to 66 ms, and the gateway's from 98 to 63.
A window over missing values, or with uneven steps, still adds each value once for each window.

## Frames

| Change | Gateway CPU | Nodes' CPU |
| --- | --- | --- |
| None | 3.46 s | 2.06 s |
| The gateway keeps a large result of geometry, and the finding that it needs a large turn | 0.46 s | 2.16 s |
| A node decodes up to four steps, and does not use the kernel that sums cubes | 0.47 s | 0.67 s |
| Bands are kept too, and segments that all lie within a call are not copied | 0.17 s | 0.67 s |

The limits of four steps and of 16 cells a segment are estimates from that one frame. A linear frame went from 0.22 to 0.03 s of gateway CPU. Many polygons use the same store, but were not timed.
Three later changes were timed together, and took the wait from 0.39 to 0.24 s. Segments travel in 12 bytes and not 32. Twelve bands go at once, and not six. The kernel sums slivers, which it had left to NumPy because it allowed for all regions' cells in each sum.
Each frame still sends its million segments to the nodes, which read 32 steps to decode one. Nodes could keep the segments by their digest.

## Listing

Each stream decoded a page of 256 variables twice, and each call looked for every run's gaps with a dozen NumPy calls. Recent pages are now kept, evenly spaced steps need no search, and a run's summary is kept until its parts, its sites or the reader's access change.
A first listing still costs 0.2 to 0.3 ms for each run, with a flat profile. Parsing equal dates only once made no difference that a busy machine could show.

## A crowd's points

Each of 2,000 subscribers made a whole request to three sites for one value.

| Option | Outcome |
| --- | --- |
| Attach the values to the events | Not built. It needs the same joint request, and does nothing for those who ask after they have heard |
| Let a request wait for any like it that is under way | Not built. The main job's points would then wait behind a slow one |
| **Once three analysts have just had the same few fields, gather the next for 30 ms and ask for all their points** | Chosen |

The joint request begins after its members have arrived, and takes its own snapshot. Readers of different projects never share one. If it is refused, each member asks by itself and gets its own verdict.
Reading is now a twentieth of a gateway's profile. The rest is two HTTP calls for each subscriber, one to hear and one to ask, and the turnstile that gives subscribers at most half of the loop.

## Text formats

A small basin's four series are 6 million values.

| Format | The wait | Where it goes |
| --- | --- | --- |
| Polytope, 156 MB | 9.7 s | 6.9 s in `polytope-client`, which parses every answer that is not GRIB and drops the result. 0.7 s in its loop of 1 kB reads. The lake writes the file in 0.4 s |
| CSV, 636 MB | 1.7 s of CPU | 0.5 s to write and 0.2 s to spell the values, which are the limit. The rest joins the rows |

Nothing was changed. Calling the JSON GRIB would spare the parse, but the client names its file by that type. Filling a list of a row's texts in place might save a quarter of the CSV's time.

## Not begun

Random steps for training, and the medians in [the other page](statistics-at-the-data.md#percentiles).
