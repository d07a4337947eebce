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

None but the last was built. Its price is one round trip, 60 ms on the design's links, and about
10 ms of planning at the entry and again at a site for 44,000 fields. A reduction of a small area
is therefore slower than it was: over 87,656 fields and 1,001 cells, 0.11 to 0.14 s against 0.07 to
0.09, for the same CPU on the nodes. The plain extraction, which is the main job, is untouched.

If the verdict changes in the middle, every site starts again with the new plan. That replaced the
client's spool, its check for half-omitted runs and its retry.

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
  their estimate. With turns and threads of their own, and an estimate for each statistic, it was
  0.10 s, and points' 0.082 s against 0.038 (one run of 25 s each, on a shared machine at a load of
  15, with 20 to 36 basins, so these are maxima). `benchmarks/heavy_statistics.py` makes the load.

## Beside the usual tools

The aim was ten times faster than exactextract, xagg and xclim on a rechunked Icechunk copy. On 8
cores of an idle VM it is five times for the sub-basins, and three for the tropical nights.

| Seconds (CPU) | Chunks of 10 years × 20 × 20 | 30 years × 4 × 4 | cubelake |
| --- | --- | --- | --- |
| exactextract | 1.32 (1.65) | 1.44 (1.90) | 0.25 (0.86) |
| xagg | 1.29 (1.85) | 1.55 (2.27) | |
| xclim | 1.76 (5.2) | 1.90 (2.7) | 0.26 (1.43) |
| xclim with dask | 2.09 (5.2) | 0.83 (1.5) | |

The peers got their best order: months first, only the basin's box, and plain arrays for
exactextract, which had not finished after two minutes when given the DataArray. More than half of
the sub-basins' time is the polygons: parsed from JSON in the client and in the gateway, and cut
against the grid at each site, one after the other. Half of the nights' is decoding sealed pieces
up to each city's cell.
