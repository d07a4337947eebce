# Requests beside the main job

**Problem.** What was timed was fast, and its neighbours were not. Thirteen kinds of request that analysts really send were tried against the least that they could cost. Most broke a rule: no Python for each start, window or run; a statistic is [computed at the data, and each cube read once](statistics-at-the-data.md); what follows from a grid and a target is worked out once; memory is returned when a request ends.

## On an idle machine

These are from `python -m benchmarks.hard_traffic`. The hourly rows are three runs on six reserved cores of a busy VM, and the others **one run** on an idle VM of 32 cores. The release was not run beside them.

| Case | Now | Target |
| --- | --- | --- |
| A lead time along 1,460 starts: gateway CPU; a bystander's longest wait | 13 ms; 0.10 s | 20 ms; 0.25 s |
| The same along 360 starts of 50 members | 10 ms; 0.03 s | The same |
| Global daily anomalies: MB sent | 4.9 | 10 |
| 32 whole steps, and `day-of-year-mean`: bytes read for each stored byte | 1.0 and 1.0 | 1.5 |
| Daily means of 30 hourly years: the gateway's memory | 175 to 182 MiB | 500 MB |
| Its CPU | **24 to 33 ms** | 15 ms |
| A running mean of them | 0.089 to 0.100 s | 0.1 s |
| A conservative 1° frame after the first | 0.15 s | 0.25 s |
| Monthly means of 5,000 polygons: gateway CPU, new and again | **2.2 s** and 0.62 s | 1.2 s |
| 10,000 interpolated stations | 1.4 s | 2 s |
| Listing 10,000 runs: first, again, and straight after a restart | **3.0 s**, 0.85 s, **5.8 s** | 1 s |
| 2,000 subscribers' points, over three steps | **1.2 to 1.4 s**, and none refused | 1 s |

So none of the first round's misses was only the busy machine's. Growth was measured from a tenth of the size up to this one, and not beyond.

### Whether to keep daily partial results

The same lake holds 30 hourly years and the main job's eight daily series, cut at true size. Reads are cold, each asks for other dates, and the far ones enter by another site, 60 ms away.

| ms | A point | 125 cells |
| --- | --- | --- |
| The hourly values, which are the limit | 29 to 32 | 105 to 111 |
| Their daily means | 33 to 37 | 115 to 120 |
| The main job, far | 79 to 80 | 176 to 182 |
| The daily means, far | 162 to 164 | 268 to 276 |

Daily means cost a tenth to a sixth more than reading the hours. Far away they take 1.5 times the main job for a basin, and just over twice for a point.
**Partial results are not kept, because reading every hour is not the cause.** Of a point's further 82 ms, 60 are a second round trip, which a statistic needs whenever its dates are new. Stored daily sums would need it too, and would leave 140 ms.
The cure is a guess that holds for other dates, which was not built. On hard disks the reads would count: a point takes 257, against the main job's 88. That was not timed, and popular series have second copies for it.

## The first round

These are from `python -m benchmarks.hard_traffic`, with 7f0f612b and the new code in turn, three times each. A cell has the best and the worst run.
The machine was a 32-core VM with a load of 60 to 190, which stretches CPU time by about half and waits by more. The release's figures are single runs of earlier scripts for the same requests, with simple packing.

| Case | The release | 7f0f612b | After it | Target |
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

| Case | The release | Before the planning by periods | After it | Target |
| --- | --- | --- | --- | --- |
| 30 hourly years at a point: the values, which are the limit | | 53 ms | 37 ms | |
| Their daily means | | 116 ms | 52 ms | |
| The gateway's CPU for those | 81 to 134 ms | 62 ms | **28 ms** | 15 ms |
| The gateway's memory afterwards | 1.5 GB | 289 MiB | 203 MiB | 500 MB |
| A running mean of them | 2.2 s | 0.30 s | **0.12 s** | 0.1 s |
| Over 125 cells: the values; daily means; those of the area | | 280; 304; 257 ms | 152; 185; 142 ms | |

Listing 10,000 runs took 22 s in the release, and **2.8 s** at 7f0f612b. Listing them again took 0.75 s, and straight after a restart **5.5 s**, against a target of 1 s. They were not timed again at that size, but 3,124 runs then took 1.4 to 1.7 s.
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

**What is left.** Joining a chain still takes 1 µs for each start. A forecast that has copies at another site still has its versions listed start by start, which was not timed.

Forty-eight such requests at once were all planned in one turn of the loop, because each counts as small, and the bystander waited 0.35 s even on idle cores.
A site now remembers the keys for which it has joined 256 starts or more, and such requests over many dates pass the turnstile of large ones. The bystander then waits 0.10 s, and 0.03 s beside 50 members.
Sending every request with a `step` and many dates there would need no memory, but under overload it would starve a reanalysis's points, which are cheap.

## Daily means

The planner's caches were closures over the planner, so each plan's working arrays waited for a full collection, which a gateway seldom makes.
Half of the planning was `without` and `distinct`, which sorted and searched arrays that were in order and equal. Planning alone went from 39 to 26 ms.

What was left was flat: some sixty passes over arrays with one number for each hour, at the gateway and again in the client.
An evenly spaced series now has its periods, their lengths and their due instants worked out for each period, and the schedule is asked only about its two ends. That took planning from 29 to 9 ms, and the client's CPU from 52 to 11 ms.
A site and the entry gateway also made the same plan side by side, and now one waits for the other. Neither that nor dropping the 32-bit copies of a plan showed in the CPU by itself.

The gateway still lists the inputs once, and makes a dozen calls for a point. Of its 26 ms, the plan and its portions take 9, and the calls about 7. Three more passes over the hours were removed, and that did not show in the CPU.
To reach 15 ms, a plan would have to describe evenly spaced rows without listing them, and a point make one call to each node.

**The limit.** At true size a point's 30 hourly years are 257 chunks and 11.8 MB, against 88 chunks for the main job. The hourly values themselves read just those, so they are the limit for any way that reads every hour.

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

| A second attempt | Gain, for 10,000 runs |
| --- | --- |
| A starting gateway compares every record with the other sites'. Equal ones are now told by their bytes, and not merged | About a fifth of its profile |
| Fewer passes over a run's parts, and no streams' listing that nobody reads | 4.3 million Python calls became 2.9. The time did not clearly move |
| The client decodes a large reply without the collector | 0.3 to 0.6 s became 0.1 |
| A page of STAC names the EDR collections of its own runs alone | 2.1 s became 0.7 |

**A first listing still misses 1 s**, and so does one after a restart. By themselves, dividing the summaries takes 0.5 s and putting the runs together 0.9 s, with no function above a tenth.
The rest is the GIL, which that thread shares with the loop while the gateway still compares 10,000 records and streams with each site. After a restart all three sites' summaries are also made anew, at 0.25 ms a stream.
A faster first listing needs the finished one on disk, with a digest of what each run's entry rests on. That was not built: it would be a second stored form to keep right, for one slow call in a gateway's life.

## A crowd's points

Each of 2,000 subscribers made a whole request to three sites for one value.

| Option | Outcome |
| --- | --- |
| Attach the values to the events | Not built. It needs the same joint request, and does nothing for those who ask after they have heard |
| Let a request wait for any like it that is under way | Not built. The main job's points would then wait behind a slow one |
| **Once three analysts have just had the same few fields, gather the next for 30 ms and ask for all their points** | Chosen |

The joint request begins after its members have arrived, and takes its own snapshot. Readers of different projects never share one. If it is refused, each member asks by itself and gets its own verdict.
Reading is now a twentieth of a gateway's profile. The rest is three HTTP calls for each subscriber: to hear, to ask, and to wait again.

The turnstile rested after each subscriber for as long as the loop's turn had taken. That turn also holds the other subscribers' requests, so the crowd took twice its CPU, with the loop idle for the rest.
The rest was therefore cut to what a turn takes beyond 5 ms. 32 idle cores then gave 1.2 to 1.4 s, but the full rest was not timed there.
**On six cores the shorter rest seems to do harm.** The full rest gave 1.8 to 2.8 s and 2.2 to 2.9 s, and the shorter one 4.5 to 5.0, 4.0 to 5.1 and 4.7 to 6.7 s, with half as much CPU again or more.
The machine's other load differed between those runs, and the cause is not traced. A guess is that a loop without rests lags, so that its clients are sent on to other gateways.
So the full rest is back, and the shorter one is [a patch](hard-traffic/shorter-rest.patch). The idle machine's figures for bystanders and subscribers were taken with the shorter one, and have not been taken again.

**It still misses 1 s.** The wait is now about a gateway's CPU: each of six has 333 subscribers, at 2.7 to 4.4 ms. The profile is flat, with aiohttp's writes, the log and the token's check at the top.
What would close it is a third gateway a site, or the values inside the events, which saves one of the three calls.

## New polygons

Of the 1.8 to 2.2 s for 5,000 new polygons of 150 vertices, 0.6 s is spent on a repeat too, mostly in reading 750,000 pairs of numbers from JSON. The rest is their geometry, which is then kept.
Two thirds of that is the shares of the cells that the outlines cross, for which those are cut into 2.3 million legs of 0.05°. Longer legs on a coarse grid might save 0.3 s, and would change every such mean in its fifth digit or so.
Reading the vertices straight into an array might save as much again. Both together would still miss 1.2 s, so neither was built.

## Text formats

A small basin's four series are 6 million values.

| Format | The wait | Where it goes |
| --- | --- | --- |
| Polytope, 156 MB | 9.7 s | 6.9 s in `polytope-client`, which parses every answer that is not GRIB and drops the result. 0.7 s in its loop of 1 kB reads. The lake writes the file in 0.4 s |
| CSV, 636 MB | 1.7 s of CPU | 0.5 s to write and 0.2 s to spell the values, which are the limit. The rest joins the rows |

Timed again on six cores, Polytope took 11.8 s and the shell's CSV 4.1 s, against 1.1 s for the same values as EDR's CoverageJSON, parsed by orjson. The CSV's figure includes the command's start, and reading the file back.
Nothing was changed. Calling the JSON GRIB would spare the parse, but the client names its file by that type. Filling a list of a row's texts in place might save a quarter of the CSV's time.

## Not begun

Random steps for training, and the medians in [the other page](statistics-at-the-data.md#percentiles).
