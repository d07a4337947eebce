# Statistics at the data, and each cube once

**Problem.** Means and sums were computed where the fields lie, but four kinds of statistic were not, and two kinds of request read their cubes some thirty times.
The figures are from 30 daily years of 12,288 cells in the true-size layout, which are 154 MB when sealed. They are single runs on a 32-core VM with a load of 30 to 110, so bytes count for more than seconds. [Hard traffic](hard-traffic.md) has the whole table.

No result changed its bits. `tests/simulation/statistic_scenes.py` makes each limit tiny, and compares both ways.

## Anomalies

An anomaly needs its baseline's means before it can begin, so the client took it from every value as float64. That was 1,077 MB for an answer of 0.09 MB.

| Option | Outcome |
| --- | --- |
| Take the area's mean first, and its anomaly then | Not built. The bits differ, a missing cell changes the weights, and it does nothing for a count or a maximum |
| Let a site keep whole series, as for `"above": "p90"` | Not built. Every value still goes from the nodes to a gateway, and a run at several sites gains nothing |
| **Two passes. The entry gateway merges the means, and the nodes subtract them** | Chosen. 5 MB in all, and 0.44 s where it took 8.5 |

The second reading is the price, so the entry gateway plans both ways. It takes two passes only if they save 2 MB, and 10 MB more for each further second of the nodes' work. A point's anomaly therefore keeps its one round trip.
Means of the days of the year take 36 MB here, and 147 GB at true size. So both passes go through bands of cells with 4 MB of means each. The bands follow each other, and nine of them took 2.6 s. Overlapping them was not tried.

Regions cannot go in bands of cells, so their means may take 16 MB at most. The anomalies of 3,000 polygons sent 263 MB, and now send 1.
That case first read 2,305 MB, because a call took consecutive inputs, and all Januaries have no cubes in common. Cutting such a request by its stored rows made it 496 MB for both passes.

## Percentiles

| Option | Outcome |
| --- | --- |
| **Whoever sends unfinished inputs keeps only the tails that can decide** | Chosen. `overall-p99` at three sites sends 34 MB to the client, where it sent 1,078. The nodes' CPU doubles, since they now sort |
| A sketch of ranks in a first pass, and the values between two bounds in a second | Not built. By a count, a median would send about 50 MB, but each cell would have another number of values |

So `p90` still sends 30% of its values between three sites, and a median all of them. Within one site, a median or a threshold of `p90` brings every value to the gateway, which took 6 to 8 s of its CPU.

## Interpolation

The weights now travel with the job, and the node applies the client's own `Blender`. For 10,000 stations, 8.0 s on one thread of the gateway became 0.14 s there and 3.3 s spread over the nodes. The wait fell from 7.9 to 0.85 s.
Part of that is the blend itself: it now works in blocks that stay in the cache, and has no `where=`. Its own gain was not timed apart.

## Many regions

A call may carry 40,000 segments. With 5,000 polygons there were more, so the cells were cut in two, and each half returned unfinished sums of every region for every step. That was the cliff.

| Change | Gateway CPU, with the geometry known |
| --- | --- |
| None | 11.4 s and 2.8 GB, of which about 1.5 s was new geometry |
| Regions are ordered by their first cell, and go in bands like a map's boxes | 2.8 s. A band just over the limit was still cut in two |
| A band is never cut by cells, and a child collects no garbage while it decodes 15 MB of JSON | 0.73 s, and 230 MB |

Bands in the user's order would read scattered cubes once for each band. Sorting regions by the cut that holds them leaves a third astride a cut in nested order. Neither was built.
Large regions go together in a last band, so nested basins are read at most twice. The gateway puts the results back in order, since two sites might sort them differently.

## Each cube once

Batches were cut by rows or by results, and cubes have 32 steps. A batch of sealed fields now has a narrow band of cells and many steps.

| Request | MB read before | After |
| --- | --- | --- |
| `day-of-year-mean` | 4,511 | 283 with narrow batches; 142 once a call takes all the inputs that share cubes |
| 32 whole steps of 3.1 million cells | 3,389 | 114 |
| Both passes of an anomaly | | 550; 433 once a node reads 1,024 steps at a time under an area too |

`run_of` measures how far apart the inputs of one run of steps lie, so the same rule widens an ensemble's batches. A band is at least 12 times the root of the cells wide, since a cube of a grid in rows spans several rows.
A `values` frame with a band of cells needs `Cubelake-Tiles: 6`, so other readers of frames get whole rows, at the old price.

**What is left.** Cuts between calls do not fall on the edges of sheets. Small grids read whole chunks, so there an anomaly reads 1.4 times in each pass, and the days of the year on a conservative map 3.2 times.
