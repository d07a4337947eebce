# Regions as runs, and fractions from the outline

## The problem

Selecting an area listed its cells, at 56 bytes each, and sent 32 bytes of each to the client: for
the globe at nside 1024, 25 s of the gateway's CPU and 403 MB. All polygons of a file were merged,
and a small one held no cell centre.

## Runs

A region is now rows of (start, stop, weight). On grids stored by rows, the spans on each parallel
are such runs already. Nested HEALPix needed more.

| Way | Work |
| --- | --- |
| List the cells and join them | The area |
| Descend the quadtree, counting each block's cells ring by ring | About 8 × outline × log(nside) searches; not built |
| Descend only into blocks that the outline touches | The outline, but for polygons alone; not built |
| **Ascend: four cells that are all there make one. List only the others** | One sort of the spans at each level, and they halve |

The Nile's 75,700 cells are 1,184 runs, found in 2 ms from its spans. The globe is one run. The
first draft subtracted the parents' children as intervals, which is wrong: in every other ring,
neighbours have parents in two different rings. Each of the four children is now a bit in one sweep.

The client works a region's cells out itself, if someone looks at them. A test holds the runs to
the listed cells on every kind of grid.

## Fractions

| Way | Verdict |
| --- | --- |
| Intersect each edge cell with the polygon | Its cost is cells times vertices; kept as the test's oracle |
| Sample each cell | An error of the sampling step, and a small polygon can fall between samples |
| **Accumulate signed areas along the outline, as font renderers do** | Exact, linear in the outline, and all polygons in one pass |

It needs only a map on which cells are unit squares and areas are kept: longitude and the sine of
latitude, HEALPix's own projection, or the grid's. Unstructured grids have no cell outlines here,
so there a cell is the ground nearest to its centre, and its share is sampled.

Only crossed cells get a fraction, and the rest go by their centres. An outline that runs exactly
along a cell's edge may touch the neighbour by rounding, so shares below 1e-9 are dropped.

Monthly rain for 300 sub-basins agrees with exactextract and xagg to 0.013 mm, of 95 on average.
Each cell's fraction agrees with shapely's intersection to 1e-5 of a cell.

## Long outlines

Once the nodes were quick, the vertices were most of a request. In ms, on a busy machine:

| Step | Before | After | How |
| --- | --- | --- | --- |
| The client sends a file of 41,000 vertices | 27 | 5 | Its features are passed on unread, unless a `crs` asks for more |
| 19,000 vertices from lists to an array | 8 | 1 to 2 | Nine passes in Python checked their types. MessagePack gives each pair of floats the same 19 bytes, so one pass in C checks and packs them. Anything else goes the old way |
| Fractions of 300 polygons | 37 | 22 | Only legs that leave their cell are cut, and neighbours in one cell are added before the sort |
| Nested ranges of a continent | 4.0 | 1.9 | Shifts for divisions, and `sort` of packed keys for `argsort` |

Rings as base64 would save about 8 ms more for the Nile. That was not built: the request is kept in
every file as its provenance, and should stay readable.
