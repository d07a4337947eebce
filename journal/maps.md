# Maps that the sites make

## The problem

A year's monthly means on a 1° grid read 5.7 GB and sent 619 MB, for 369 MB of fields and an answer of 6 MB.
The client interpolated before any statistic, so every cell of every step travelled. A batch of 2 MB then held only a row or two, and each batch read its cubes of 32 steps again.
The roofline is one read of the fields, and the answer's own bytes on the wire.

## The design

A map's places are numbered in the order in which their cells are stored. A band of places then reads a stretch of the grid that few others touch, and goes through all stages by itself.
Its rows are cut between layers of cubes. The client gets 12 bytes a place to put them back in order, and works out their coordinates itself.

- For `linear`, the site's gateway fetches a band's cells, applies the client's own `Blender`, and feeds the aggregator. The bits are those of the client's path.
- For `conservative`, the boxes are the regions of a first stage over an area. Nodes fold them, with block sums where those halve the values. No node call changed.
- A zonal mean is an ordinary stage over an area, with a region for each row.

Overlaps are in closed form. In HEALPix's own projection, both a cell's edges and a meridian are straight between two rings, so each share is the integral of a clipped line.

## Options that were reasoned about, and not built

| Option | Why not |
| --- | --- |
| Linear weights as regions, on the nodes | Weights would be rounded to float32, and the rule for a missing nearest cell would be lost |
| All boxes as one set of regions | Every call would carry states for all 65,160 boxes |
| Sampling points in each cell, for any grid | Its means are not true. Grids without parallels are refused instead |

## Figures

`python benchmarks/maps.py --repeats 1`, and again with `--nside 1024 --days 31`. These are monthly means of sealed synthetic fields, in MB.
Each is a single run on a busy machine, so the seconds are rough. The old path was not timed again.

| Nside, fields | Request | Seconds | Read | `cost` said | Moved | Answer |
| --- | --- | --- | --- | --- | --- | --- |
| 256, 372 MB | Linear, 1° | 4.5 | 374 | 372 | 7.04 | 6.26 |
| | Boxes, 1° | 3.0 | 399 | 372 | 7.04 | 6.26 |
| | Boxes, 5° | 1.2 | 373 | 372 | 0.29 | 0.26 |
| | Boxes, HN32 | 0.9 | 36 | 24 | 1.33 | 1.18 |
| | Zonal | 0.7 | 471 | 372 | 0.10 | 0.10 |
| | Zonal, 1° | 0.9 | 470 | 372 | 0.02 | 0.02 |
| 1024, 476 MB | Linear, 1° | 2.4 | 435 | 486 | 1.31 | 0.52 |
| | Boxes, 1° | 7.8 | 526 | 486 | 1.31 | 0.52 |
| | Boxes, 5° | 3.9 | 290 | 503 | 0.06 | 0.02 |
| | Boxes, HN32 | 3.5 | 43 | 32 | 0.25 | 0.10 |
| | Zonal | 7.2 | 476 | 486 | 0.03 | 0.03 |
| | Zonal, 1° | 5.5 | **770** | 486 | under 0.01 | under 0.01 |

## Wrong guesses

- A step that does not divide 360 was first given a narrower last column. The Dataset's `cell_area` then made the integral 1.1% too large, so such a step is refused.
- `cost` first priced a block sum as a cell, and said a sixth of the truth for HN32.
- `cost` took the scattered corners of a `linear` map for a compact area, and said 128 MB for 435 at Nside 1024. It now prices them as points.

## From 500 to 5,000 places

`python -m benchmarks.many_places FOLDER` gives the client's CPU for 30 years, here in three runs on a busy machine. Both grow about as the places do.

| Seconds | 500 | 5,000 |
| --- | --- | --- |
| `to_xarray` of points | 0.026, 0.017, and 3.0 in the first run, which imports xarray | 0.24, 0.21, 0.24 |
| Monthly means of basins, saved as NetCDF | 0.16, 0.14, 0.16 | 1.55, 1.95, 1.86 |

## What is left

- Zonal bands of 1° from Nside 1024 read 1.6 times their fields.
- Overlaps are worked out anew for each request.
- With `linear`, running totals and finer grids are still interpolated by the client, with the old waste.
- CDO was compared only on rectangles. HEALPix was checked against a million sampled points, its children's means and the global integral.
