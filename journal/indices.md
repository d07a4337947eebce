# Climate indices at the data

## The problem

Degree days, Rx5day and TX90p needed the whole series and xclim. For 5,000 assets over 30 years that is 438 MB of values, and 1.3 to 6 GB in the client.
The target was five times faster, in under 500 MB. The memory was met at once, and the speed only for spells. A [second round](#the-second-round) took up the other three.

## How each fits the [one aggregator](one-aggregator.md)

| Index | Design | Not built, and why |
| --- | --- | --- |
| Excess, degree days | An exact sum, like any other | |
| Spells of a least length | A state has the leading spell, the trailing one and the count. A merge takes those two out of the count, and puts their union in | Keeping inputs until the year is whole would send them between sites |
| Windows | The plan gives a field a number for each window that holds it, as it gives a running total two | A state with the values at its two edges would save the copies, but serves only a window that a period follows |
| A statistic for each parameter | The series are sorted by their stages, and each set gets a plan | Computing every statistic of every parameter would be refused for the total of a temperature |
| Whole periods only | The planner drops the others, so their fields are not read | |
| A base period's percentiles | A series is one group, which gives many rows. Later stages run in the client | Doing it in the client, as for anomalies, sends every value. Two rounds would send thresholds in place of values, but only if one site has the whole baseline |

A window that reaches before the request gives no row, so the first year is not whole. Silently computing it would make a year's result depend on where the request begins.

## Figures

`python -m benchmarks.indices FOLDER`, on an idle 32-core VM. One site of three nodes holds sealed daily fields of Nside 64. The two ways alternate, and all their answers are compared.

| Index | At the data, s | MB | Extracting and xclim, s | MB | Times faster |
| --- | --- | --- | --- | --- | --- |
| Heating degree days | 0.48, 0.41, 0.44 | 152 | 1.21, 1.10, 1.09 | 1,718 | **2.5** |
| Hot spells | 0.43, 0.45, 0.44 | 153 | 20.9, 17.1, 16.9 | 1,297 | 39 |
| Rx5day | 1.21, 1.12, 0.91 | 154 | 1.38, 1.48, 1.25 | 2,158 | **1.2** |
| TX90p | 2.14, 2.11, 1.80 | 152 | 15.2, 6.47, 6.29 | 5,954 | **3.1** |

On a machine with a load of 60, the ratios were 5.4, 18, 3.6 and 8.1. The client is on the lake's own machine, so extracting pays for no network.
With the years dealt over three sites of three nodes, the four took 0.23, 0.24, 0.44 and 2.9 s (medians of 9). TX90p's values then travel to the client, which peaked at 411 to 482 MB.

Reading is the floor. A plain `yearly-max` took the nodes 1.4 s of CPU, degree days 1.8, spells 1.5 and Rx5day 4.2. TX90p took them 1.0, and the gateway 2.6, of which sorting is a quarter.
So no work on the statistic can bring degree days to five times. Rx5day could halve, if windows were summed without five copies of each value.

| Change | Before | After |
| --- | --- | --- |
| A node copies a window's inputs in order, so they are not copied again to sort them. Rx5day, in the six quiet runs of each | 0.91 to 1.29 s | 0.80 to 0.86 s |
| Bands a quarter as wide for a base period. The client's peak with three sites | 668 MB | 411 to 482 MB |

Bands half as wide gave 551 MB. The narrow ones seemed to cost a quarter more time on the busy machine, and cost none on the idle one.

## The second round

Reading was not the floor. A profile showed nodes reading 256 steps of sheets that are 1,024 deep, as thousands of small ranges that each went through Python. One analyst also got only six of the site's twelve threads.

Each change was switched on by itself, in three alternating rounds at a load of 60 to 80. Waits are noisy there, so the servers' CPU is given too. Every answer kept its bits.

| Change | Degree days, s | CPU, s | Rx5day, s | CPU, s |
| --- | --- | --- | --- | --- |
| Before | 0.58, 0.59, 0.61 | 1.3 | 1.00, 1.04, 1.04 | 3.0 |
| A kernel that sums windows and excesses in place | 0.46, 0.50, 0.57 | 1.2 | 0.72, 0.80, 0.91 | 1.8 |
| Reads of 1,024 steps and fewer cells, in pieces twice as large | 0.32, 0.64, 0.28 | 0.8 | 0.86, 1.31, 1.53 | 2.8 |
| Twelve portions at once | 0.46, 0.50, 0.55 | 1.3 | 1.24, 1.28, 1.29 | 3.6 |
| All three | 0.46, 0.38, 0.30 | 0.8 | 0.57, 0.40, 0.37 | 1.2 |

A point, an area mean, and a box's monthly means and yearly percentiles took as much CPU as before. A running mean of 30 days took twice as much at first, since its copies were made in narrow bands of cells. Made a few windows at a time, it takes as much as before.
What twelve portions cost another analyst's statistics was not timed. The site still keeps a third of its turns for others.

TX90p's thresholds are now compared in blocks that stay in the cache, and missing samples are counted only where there are any. That saved about 5% of its CPU, which is within the noise.
It is bound by the two gateway threads that one analyst may use, and half of their time goes into gathering and sorting samples. A selection in C is the next step.

The benchmark then gave this, on the shared machine at a load of 20 to 35:

| Index | At the data, s | Extracting and xclim, s | Times faster | Against xclim's idle times above |
| --- | --- | --- | --- | --- |
| Heating degree days | 0.23, 0.19, 0.20 | 2.02, 1.87, 3.10 | 10.3 | 5.5 |
| Rx5day | 0.34, 0.23, 0.27 | 3.19, 2.95, 3.13 | 11.7 | 5.1 |
| TX90p | 1.33, 1.18, 1.37 | 16.2, 9.44, 11.3 | 8.5 | 4.9 |

Load slows xclim more than the lake, so the fourth column flatters, and the last is the cautious one.

## Wrong guesses

The first seeded tests agreed with xclim, and the benchmark then did not, twice. The tests' weather had neither heat nor rain at New Year. Now it has both.

- *xclim cuts all spells at New Year.* Its WSDI does, but `hot_spell_frequency` measures a spell across it and counts it in both years. That changed 5% of the results. The lake cuts, as it always did for the longest spell, and the manual gives two windows that do the other.
- *xclim's Rx5day belongs to a window's last day.* Version 1.0 centres it, which changed 1% of the results. So there is a word for each.
- *A selection of months narrows a base period, as it narrows any other.* With `month=7`, the first and last two days had thresholds from too few neighbours. An independent trial found 19 of 192 counts wrong, and marked as whole. Such a result is now not whole.

xclim also stretches the thresholds of 365 days over 366 in calendars with leap days. The lake does the same, so that the counts are equal.

## What is left

- Years within a base period are not bootstrapped.
- A window after `daily-total` repeats each day's hourly sum for each window.
- With `month=6/7/8`, no year of windows is whole, since the first days of June have none.
