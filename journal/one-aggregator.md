# One aggregator, and one plan

## The problem

A reduction was a fixed pair, area then period, known to seven files. Groups were consecutive rows.
Nodes rounded an area's sum, which is wrong as soon as a field's cells lie on two nodes. Partial
results met only in the client, so all of them crossed the links. Chained stages, members and
percentiles fitted nowhere.

## What a process may finish

With chained stages, a day's minimum must be final before it is counted. A site cannot know that
from its own fields: another site may hold the rest of the day, or twins of all of it.

| Option | For | Against |
| --- | --- | --- |
| Finish nothing before the client | As before; one round trip | Tropical nights would send every day: 365 times the result |
| Sites finish all but each series' first and last group, and redo it if the verdict disagrees | One round trip, usually | Members or steps dealt over sites always redo it. Two ways to number inputs |
| **Sites wait for the judged shares, and all plan from those** | One plan, no guess. Twins and lost fields are just omitted rows | A second round trip to each other site, and the plan is made at each |

None but the last was built. Its price was one round trip, 60 ms on the design's links, and the same
plan made three times in a row. That made small reductions slower than in the first release.

| Change | Why it is safe |
| --- | --- |
| Every process keeps recent plans, by the shares without their cells | A plan does not depend on the place |
| The entry gateway sends its last plan for those keys along with the request | A site checks that its share is in the plan. The entry keeps the results only if the real plan has the same bytes |
| The estimate for sealed fields was up to eight times too high, and was fitted anew | It only sizes calls. Reductions have their own record of real against estimated time |

87,656 fields, 1,001 cells, three sites on an idle 32-core VM. Medians in ms, of 5 or 7:

| | First release | Before | Now | The first time | With 60 ms links: first release | Now | The first time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `area-mean` | 74 | 110 to 140 | 51 | 79 | 147 | 127 | 210 |
| `area-mean/monthly-mean` | 90 | | 51 | 88 | 156 | 121 | 246 |
| `area-min/area-max` | 68 | | 94 | 136 | 139 | 166 | 279 |
| `monthly-mean` | 201 | | 157 | 176 | 287 | 260 | 339 |
| `yearly-max` | 81 | | 77 | 123 | 164 | 158 | 260 |
| `monthly-mean` of a point | 31 | | 22 | 59 | 85 | 82 | 177 |

The first time that a gateway saw those keys and stages was still slower than the first release.
Extremes over an area summed every cell, only to learn that none was missing. Now a NaN in the
extreme itself tells, which took a node's call from 13.4 ms to 8.2, after this table was made.

If the verdict changes in the middle, every site starts again with the new plan. That replaced the
client's spool, its check for half-omitted runs and its retry.

## The first time

The single figures above mixed a cold process with a new request. `benchmarks/reductions.py`, last at 39d526e, takes
medians, and tells new stages on known keys from new keys. For a point's monthly mean on new keys, the
three gateways spent 11 ms on their three plans, 4 on matching fields and 2 on judging them. The plan's
own profile is flat: no line passes a tenth. So the gain had to come from not waiting for it.

| Change | Why it is safe |
| --- | --- |
| Matched fields and the verdict are kept by keys, without the stages | Both need to know only whether times are inferred, which is in the key |
| For new stages, the guess is made from what the sites said for the last whole answer on those keys, even a plain one | As for any guess, the results count only if the real plan has the same bytes |
| For new keys, other sites get the basis before the entry has planned | The same. A refusal cancels them |

27 of 30 years, so 79,000 fields. Medians of 5 in ms, on a machine with a load of 28 to 55 on 32 cores,
where runs differ by a fifth or more. The first release is as fast the first time: it has the median of its three columns.

| 60 ms links | First release | Again | New stages: before → now | New keys: before → now |
| --- | --- | --- | --- | --- |
| `area-mean` | 151 | 101 | 225 → 117 | 240 → 183 |
| `area-min/area-max` | 205 | 129 | 271 → 140 | 269 → 208 |
| `area-mean/monthly-mean` | 154 | 97 | 243 → 111 | 238 → 178 |
| `monthly-mean` | 313 | 203 | 374 → 204 | 385 → 286 |
| `yearly-max` | 146 | 126 | 264 → 147 | 268 → 209 |
| `monthly-mean` of a point | 91 | 76 | 177 → 83 | 183 → 154 |

| No delay | First release | Again | New stages | New keys |
| --- | --- | --- | --- | --- |
| `area-mean` | 82 | 48 | 62 | 65 |
| `area-min/area-max` | 78 | 70 | 90 | 90 |
| `area-mean/monthly-mean` | 105 | 50 | 86 | 72 |
| `monthly-mean` | 216 | 174 | 221 | 194 |
| `yearly-max` | 127 | 96 | 113 | 116 |
| `monthly-mean` of a point | 34 | 20 | 52 | 45 |

Without delay, the changes do not show above the noise. With it, new stages save the round trip. The
gain for new keys can only be a few ms of planning: the rest of that column is the machine's load.

- New keys still take two round trips, and so do masks. A site would have to reduce before it knows how
  inputs are numbered, which is the second option at the top of this page.
- Keys are known to one gateway, and a client takes turns between those of its site. Pinning its
  reductions to one would hide that, and put all of a script's work on one gateway. It was not tried.
- *Wrong guess: extremes wait on memory, so chunks that fit the cache would help.* With 2 MB in place of
  8, the nodes' CPU for `area-min/area-max` rose from 0.52 s to 0.85. With 16 MB it was 0.52 again, and a
  monthly mean's was 0.60, against 0.66 to 0.82. One run was too little to double the memory for.

## The plan is a forest

A general stage maps any inputs to any groups, which takes a table of edges at every level, cut anew
for each node. Numbering from the last stage backwards makes every group's inputs consecutive. A
stage is then a list of starts, a node's part of it is a slice, and a batch that ends between two
results merges completely at its site.

A running total is in two differences. It gets two numbers, and is copied in the node's memory, not
read twice. An anomaly's mean is in thousands of groups, and would blow the forest up. So the client
takes anomalies, from rows that are no larger than the result. It also joins models across grids.

## States

| Statistic | What merges |
| --- | --- |
| Sum, mean, total, trend | Exact terms of value times a factor from the plan |
| Standard deviation | Exact sums of x and x². n·Σx² − (Σx)² is formed exactly and rounded once |
| Spell | The leading, trailing and longest spell, between adjacent inputs only |
| Percentile, difference, wind speed | Nothing: inputs wait until their group is whole |

The two-pass standard deviation would have been the shorter definition, but it needs every input in
one place. The textbook one-pass formula loses all digits for 1e9 ± 1e-6, unless it is exact, and
then it is better than NumPy's. An exact percentile over three sites does send its inputs. Rounds
of counting would avoid that, and were not built.

A state counts its inputs, and over an area its cells. So it makes no difference whether a field is
cut by rows or by regions: the test deals both at random over nodes and sites. Nodes use the same
cut to read many steps of a few cells at a time. Before, a wide row was read alone, which reread
the time-ordered runs for each step.

## Wrong guesses

- *The client needs no geometry.* It does if a day is split between sites and the area comes after
  the day. A site then sends the runs of cells with that frame, and only then.
- *The cost of a read through the byte index would do to size slices.* It is twenty times too high
  for 200 points in time order. Tropical nights went as 90 calls of 480 fields, and took 236 ms of a
  node's CPU where four calls take 90.
- *Fair turns at the gateway would protect others.* With eight heavy statistics in flight, small
  basins' p99 went from 0.11 s to 3.07 s: they queued on the nodes behind slices that ran many times
  their estimate. With turns and threads of their own, and an estimate for each statistic, they are
  within the table. On an idle VM with 60 ms links, at 100,000 requests an hour, in one run each:

  | p99, ms | Alone, 30 s | Beside `journal/one-aggregator/heavy_statistics.py`, 45 s | Allowed at 50,000 an hour, with a greedy analyst |
  | --- | --- | --- | --- |
  | Points (724 and 1,155) | 88 | 137 | 300 |
  | Small basins (90 and 112) | 150 | 221 | 800 |
  | Full basins (11 and 14) | 406 | 604 | 2,000 |

## Beside the usual tools

The aim was ten times faster than exactextract, xagg and xclim on a rechunked Icechunk copy. Both
sides had 8 cores of an idle VM. Medians of 3 for the peers, and of 9 here.

| Seconds (CPU) | Chunks of 10 years × 20 × 20 | 30 years × 4 × 4 | 30 years × 2 × 2 | cubelake |
| --- | --- | --- | --- | --- |
| Rain: exactextract | **1.30** (1.6) | 1.36 (1.8) | 1.76 (2.8) | 0.110 (0.36) |
| xagg | **1.31** (1.9) | 1.62 (2.3) | 1.68 (3.0) | |
| exactextract's weights, applied with NumPy | **0.58** (0.9) | 0.59 (1.0) | 0.93 (1.9) | |
| Nights: xclim and Dask | 2.35 (5.6) | 0.65 (1.3) | **0.63** (1.0) | 0.090 (0.51) |
| xclim, on series that threads read from Zarr | 4.35 (23) | 0.49 (1.1) | **0.39** (0.7) | |

So rain is 12 times faster than the tools as they are meant to be used, and 5 times faster than a
script tuned by hand. The nights are 7 and 4 times faster, which misses the aim. Rain agrees to
0.013 mm of 95, and the nights exactly. Between sites go 585 kB for 864 kB of results, and 51 for 48.

The peers got their best order: months first, only the basin's box, and plain arrays for
exactextract, which had not finished after two minutes when given the DataArray.

Both took 0.25 s here before the kept plans, [sums from integers](block-sums.md#from-integers-to-sums)
and [quicker outlines](regions.md#long-outlines). Over half of the rain's time is still the polygons.
The nights read 530 MB for 9 million values: 200 cities touch four fifths of the pieces of so small a
grid, and a piece is decoded from its start. Only smaller pieces would change that, at a cost in disk.
