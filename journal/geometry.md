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

## Corner cases

These rare cases complete [Features](../docs/features.md) in the manual. They describe the lake as it is now.

- Stray lines in a GeometryCollection with a polygon are ignored. A feature without a geometry is an error.
- A wave model's grid whose polar rows are empty ends half a cell beyond its outermost centres, as a regional grid does. An unstructured grid ends where the nearest cell is further from the point than from its own sixth neighbour.
- In an interpolation, a pole takes the mean of four cells around it, except that winds keep the last row's values.
- The sites take the statistics of interpolated values, and send only the results. Only for a finer grid, or for running totals, do the cells of every step travel.
- The edges in a box mean are parallels, meridians, and the true curved edges of HEALPix. CDO's `remapcon` agrees to rounding on rectangles, but draws HEALPix's edges as great circles. Large boxes come from the [stored block sums](../docs/reductions.md#large-areas), and running totals are subtracted box by box.
- ecCodes and the lake disagree on the cells of older ECMWF software's reduced Gaussian sub-areas, so those are only stored and downloaded. A sub-area of over 2^23 cells is not compared with ecCodes, and must hold exactly the cells between its edges.

Coordinates differ from those of ecCodes 2.50 in these cases:

| Case | ecCodes | cubelake |
| --- | --- | --- |
| Alternating rows, and unusual scanning modes of reduced Gaussian or projected grids | Ignores the order of the values | Follows it |
| South polar stereographic in GRIB1 | Projects from the north pole | Follows the header's flag |
| Rotated regular Gaussian | Leaves coordinates rotated | Gives geographic ones |
| Reduced Gaussian rows that count only a sub-area's cells | Spreads them round the globe | Spreads them over the sub-area |
| Global reduced latitude-longitude, not from 0° | Treats it as a sub-area | Spreads rows round the globe |
| HEALPix whose first longitude is not 45° | Refuses | Takes it as 45° |
| Other rotated grids | Rounds by up to 1e-5° | Keeps float64 |
| A step that the header must round, such as 1/6° | Adds up the rounded step | Spaces cells evenly |
