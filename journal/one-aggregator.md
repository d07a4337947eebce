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
is therefore slower than it was. The plain extraction, which is the main job, is untouched.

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
- *Fair turns at the gateway would protect others.* See below.
