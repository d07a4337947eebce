# Drawn statistics

## The problem

The tests of reductions ran the manual's definition on the lake's own plain answer. That proves the
arithmetic, and shares the lake's idea of which fields belong to a period. The wrong numbers were all in that idea.

## The test

`tests/reductions/drawn/` draws a simulation of one of ten kinds, from analyses to running totals and ERA5's
monthly rain. It gets one of five grids and five packings, and sometimes members, a bitmap, a gap, an
emptied total or sealing. It is cut between two sites. Each question then draws days, months, hours, a time zone, a
place and a chain of statistics.

The referee imports nothing of the lake's. It decodes with ecCodes, knows the rhythm that it drew, and computes with
xarray. It also lists the true reasons to refuse. An answer must have none, and a refusal must give one of them.
After `Incomplete`, the partial answer's whole periods are compared too. Some answers are asked for again as JSON,
CSV, Parquet, NetCDF and CoverageJSON, through Polytope and on the command line, and must have the same bits.
The lazy view and EDR take no statistics, so their plain values are held to ecCodes'.

## What the first 5,000 or so found

Four short runs came before the long one.

| Finding | Kind |
| --- | --- |
| `overall-sum` with `utc_offset=5.5` left out the totals that the days' ends cut, and was whole | Wrong number |
| The last hourly step before six-hourly ones counted for one hour | Wrong number |
| One date of daily runs, with an offset, meant that run and not the local day | Wrong number |
| `date=all` with `month` and an offset lost the first local hours, or cut the last day | Wrong number |
| A total that resets at midnight demanded the field before it | False refusal |
| `time=all` and `step=all` hid a gap; `month` with `valid` demanded other months | Cured by recorded schedules |

Reading the code for the fifth showed another: `valid` for one day of a daily running total gave the total since the run began.

## The 10,000

Simulations 100 to 139, with 250 draws each, took ten minutes in four processes.

| Outcome | Draws |
| --- | --- |
| Answered, and equal to xarray's | 5,152 |
| Refused as incomplete, truly | 3,307 |
| Refused as meaningless, truly | 1,391 |
| Disagreed | 150 |

Other interfaces were compared 1,468 times, and never differed. No disagreement was a wrong number called whole.

| Draws | Cause | At fault |
| --- | --- | --- |
| 103 | A gap in a running total was refused as "different lengths", even with `partial` | The lake |
| 5 | Where local time cut daily running totals, one difference bridged the months left out. It was refused for that length | The lake |
| 2 | `total` of counts at noon was refused, by the rule meant for rain | The lake |
| 30 | `xarray.cov` skips missing values, where a trend must be NaN | The referee |
| 6 | A baseline that holds no month's start is refused, which it did not foresee | The referee |
| 4 | A running total's daily sum is right across a gap inside the day. It now knows that | The referee |

Eleven of the twelve simulations that had disagreed were run again after the fixes, and agreed. The twelfth, with one
such baseline, ran out of time. The others were not run again.

Days with such a gap were at first left out of the comparison. That hid a wrong number called whole: `area-max/daily-sum` took the peak of two steps
together for the sum of their peaks. Reading that code showed another, the `daily-max` of a day that a gap had left with one stretch.

## What it does not draw

No total was emptied in these forty simulations. The short runs had one, with 24 true refusals. Regions by polygon,
masks, area sums, wind speed, target grids and calendar-month anomalies are left to the tests against the definition.
Time zones on uneven steps are whole multiples of the longer step, since the weights are otherwise a convention.
Running totals have a fixed bitmap.
