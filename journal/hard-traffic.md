# Requests beside the main job

**Problem.** What was timed was fast, and its neighbours were not. Thirteen kinds of request that analysts really send were tried against the least that they could cost. This page has the five that were worked on.
Each broke a rule: no Python for each start, window or run; what follows from a grid and a target is worked out once; memory is returned when a request ends.

## Where they stand

`python -m benchmarks.hard_traffic` gave the third column, in one run, but for the ensemble. The second is from one run of earlier scripts for the same requests, with simple packing. Both ran on a 32-core VM with a load of 50 to 90, which stretches CPU time by about half and waits by more.
No alternating runs on an idle machine were made.

| Case | Before | After | Target |
| --- | --- | --- | --- |
| A lead time along 1,460 starts: gateway CPU | 288 ms | **21 ms** | 20 ms |
| A bystander's longest wait beside 48 of those | 4.2 s | **0.63 s** | 0.25 s |
| The same with 50 members and 360 starts, by the earlier script | 866 ms | 15 ms; **0.50 s** | 20 ms; 0.25 s |
| Daily means of 30 hourly years: the gateway's memory | 1.5 GB after 50 requests | 288 MiB after 100 | 500 MB |
| Their gateway CPU | 81 to 134 ms | **47 ms** | 15 ms |
| A running mean of them: the wait; all CPU | 2.2 s; 4.7 s | **0.23 s**; 0.35 s | 0.1 s |
| A conservative 1° frame after the first: the wait; the lake's CPU | 5.0 s; 5.5 s | **0.59 s**; 0.79 s | 0.25 s |
| Listing 10,000 runs for the first time | 22 s | **2.8 s** | 1 s |
| Listing them again | 3.7 s | 0.75 s | 1 s |
| Listing them straight after a restart | 39 s | **5.5 s** | 1 s |

After a restart the gateway is still comparing its runs' records with the other sites', which took about half of its time. Asked 45 s later, it listed them in 2.5 s.

## Forecast starts

Each start is a stream. Cutting took 60% of the gateway's time, judging 12% and counting usage 3%, all of it for each start.

| Option | Outcome |
| --- | --- |
| Cut all streams at once, and keep a series for each | Not built: judging and counting alone would have left 50 ms, and 50 members multiply that |
| **Join the streams into a chain, which the one cutter takes as a stream** | Chosen. 349 ms became 16 ms on one lake |

A chain holds only the steps within the leads asked for, so its cost follows the starts and not their steps. Streams with hidden, expired or left-over fields stay out of it.
All starts of a forecast are announced under one name, chained or not. A step is whole by its name and moment, so a start's side stream must not get another name than its chain.

The old fast path for short streams went. That made 1,000 whole forecasts with names of their own take 67 to 89 ms to plan, where they took 16. A plainer check brought them back to 17.

**What is left.** Building a chain still takes 3 µs of Python for each start. A forecast that has copies at another site still has its versions listed start by start, which was not timed. Forty-eight requests at once are 48 turns of the loop before the bystander's.

## Daily means

The planner's caches were closures over the planner, so each plan's working arrays waited for a full collection, which a gateway seldom makes.
Half of the planning was `without` and `distinct`, which sorted and searched arrays that were in order and equal. Planning alone went from 39 to 26 ms.

What is left is flat: some sixty passes over arrays with one number for each hour, at the gateway and again in the client. To reach 15 ms, a plan would have to describe evenly spaced rows without listing them.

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

A node still adds each value once for each window. Exact running sums would end that.

## Frames

| Change | Gateway CPU | Nodes' CPU |
| --- | --- | --- |
| None | 3.46 s | 2.06 s |
| The gateway keeps a large result of geometry, and the finding that it needs a large turn | 0.46 s | 2.16 s |
| A node decodes up to four steps, and does not use the kernel that sums cubes | 0.47 s | 0.67 s |
| Bands are kept too, and segments that all lie within a call are not copied | 0.17 s | 0.67 s |

The limits of four steps and of 16 cells a segment are estimates from that one frame. A linear frame went from 0.22 to 0.03 s of gateway CPU. Many polygons use the same store, but were not timed.
Each frame still sends its million segments to the nodes, which read 32 steps to decode one. Nodes could keep the segments by their digest.

## Listing

Each stream decoded a page of 256 variables twice, and each call looked for every run's gaps with a dozen NumPy calls. Recent pages are now kept, evenly spaced steps need no search, and a run's summary is kept until its parts, its sites or the reader's access change.
A first listing still costs 0.2 ms for each run, with a flat profile.

## Not begun

Anomalies, percentiles and interpolation at the data; reading each cube once for whole steps and for `day-of-year-mean`; merging the sums of 5,000 polygons; 2,000 subscribers' points; and random steps for training.
