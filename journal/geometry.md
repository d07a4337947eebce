# Areas as spans on parallels

## The problem

A gateway turns a feature into cells for every request, and most points have never been seen, so
answers cannot be cached. ecCodes offers only whole-grid coordinates, which at HEALPix 2048 are
50 million pairs. Yet HEALPix, Gaussian and latitude-longitude grids all put their cells evenly
along parallels, so a table of rows describes them: 8,191 rows at nside 2048, built in 1.5 ms.

## Options

The Nile (18,957 vertices, 75,724 cells) on nested HEALPix 1024, one core of an AMD EPYC VM, warm,
the polygon already parsed. The first and the last gave the same cells.

| Option | Time | Held for each grid |
| --- | --- | --- |
| All coordinates, a box filter, then prepared shapely | 35 ms | 200 MB, growing with the grid |
| The box from the row table, then prepared shapely | 27 ms | the table |
| Crossings of edges with rows, paired into spans of longitude | 6.3 ms | the table |

For points, a k-d tree over that grid took 5.0 s to build. The table needs no index: take the
nearest cell in each of four rows, and widen the search while a further row could still be closer.
That is exact on the sphere, also where cells are 60 times wider than tall, and takes 0.04 ms.

## Why spans

Speed was the smaller reason. The box option costs what the bounding box holds, which for Fiji or a
diagonal trajectory is far more than the answer. It also needs valid polygons, has no tolerance at
edges, and cannot hold a spherical disc. With spans, polygons, discs and swept shapes each answer one
question, and longitude is folded in one place.

Rotated, projected and unstructured grids use the same code, with each cell as a row of its own.
That keeps one edge rule and is slower: the Nile's outline laid on a 1.9-million-cell Lambert grid
took 131 ms for 255,707 cells, after 0.4 s to place the grid once. Points there need no coordinates
(0.13 ms), since the projection can be inverted.

## What went wrong

- The first limit on crossings, 4 million, let a saw-shaped ring take 703 MB and 1.5 s. Halved, it
  allows 350 MB and 0.5 s.
- We expected ecCodes to referee every grid in scanning mode 64. On a real south polar stereographic
  GRIB1 file it differed from PROJ by up to 39° of latitude. Its cells there are 2.3 km apart and
  the header says 19.2 km, which is what a north polar projection gives at 51°S. We follow the header.
- The aim of 20 times Polytope's speed is missed on the smallest shapes at nside 64 (11x to 18x over
  two runs), where both sides take mostly fixed overhead. A scalar path for single points would
  save some tens of microseconds and be a second copy of the search, so there is none.
