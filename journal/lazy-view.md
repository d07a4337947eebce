# The lazy view

## The problem

Analysts' tools take a Dataset, and select afterwards. A 30-year simulation at nside 1024 is 1.1 TB a daily variable.

## Choices

| Question | Chosen | Otherwise |
| --- | --- | --- |
| What opening reads | One listing of keys, as ranges, with each grid's description | A Zarr store would fix the chunks, and so never read just one cell |
| Labels | The code of `to_xarray`, given arrays that read later | A second set of rules, which would drift |
| Coordinates | Worked out from a cell's index when read | 300 MB at nside 1024, in every Dask task |
| Asking for cells | Their centres as points, or a box past 20,000; the indices that come back are checked | A new feature by index, which older sites would refuse |
| Absent combinations | Every read is partial, and the view checks that what it listed arrived | A request is a cross product and a view need not be, so whole answers would be refused |

Cells that share a centre, as at a pole, cannot be told apart by a point. The check on indices notices, and the
read is repeated as a box. Plans were not kept for requests with `as_of`, which every read of a view is. They now are.

## Dask

The guess was that Dask passes any selection down. It passes slices and integers, and only along a straight chain of
tasks. Two stations from chunks of `{"time": 365}` read every cell: 560,640 values for 1,460. So does a time slice
that covers whole chunks, if it comes before the point.

| Option | Outcome |
| --- | --- |
| A subclass of Dask's array that selects first | xarray refuses to mix array types in one computation |
| A wrapper that turns into a Dask array when used | The Dataset would have no `chunks` |
| **Tiles of 1,024 cells or more, at most 768 a grid, as preferred chunks** | The waste is bounded by a tile, and a whole map is that many requests |
| **A subclass of xarray's Variable, whose data are plain Dask arrays** | Added later: see below |

With tiles alone, a point in chunks of 365 was 30 requests, and took 160 ms where `extract` took 10.
Now a Dask array that is nothing but the view remembers so. A selection is applied to the view itself,
and fills the chunks that Dask would have made: from one request, up to 4 million values.

| A point of two models, 30 years, on a busy machine | ms | Times `extract` |
| --- | --- | --- |
| One chunk, then `rechunk`: 64 tasks | 37 | 2.7 |
| A graph made by hand, and scalar coordinates left out of Dask: `.compute()` | 26 | 2.4 |
| `.values`, which then needs no Dask at all | 15 | 1.4 |

On an idle VM `.values` takes 12.7 ms, the view without chunks 12.1, and `extract` 9.7. Leaving the
result as one chunk would spare `.compute()` most of its tasks. But a Dataset's variables would then
disagree on their chunks, which `to_zarr` and `map_blocks` refuse. After arithmetic the tiles still
bound the waste.

Two views of one simulation at different snapshots had the same Dask names, since xarray derives those from the
arguments. `lake.open_dataset` therefore takes its snapshot first. That left `engine="cubelake"`, where the difference of
two such views was zero, so each variable now adds a digest of its view to the name.

## Stations, and means over time

Two common uses were far slower than the request that does the same. The figures are seconds for 30 years of one variable on 12,288 cells, on a busy machine:
three runs before and five after. Fresh memory made any 440 MB answer take 0.5 to 2.4 s there, so the best runs say most.

| | `extract` or `reduce` | View, before | After | With chunks, before | After |
| --- | --- | --- | --- | --- | --- |
| 5,000 stations, regular grid | 0.6 to 2.0 | 23 to 31 | 0.8 to 2.1 | 15 to 18 | 0.8 to 2.7 |
| 5,000 stations, HEALPix | 0.5 to 2.0 | 0.7 to 1.5 | 0.6 to 2.4 | 2.5 to 3.3 | 0.6 to 1.7 |
| A mean map | 0.4 to 0.7 | 4.9, one run | 0.4 to 1.2, four single runs | 4.9 to 7.2 | 0.4 to 0.6 |

I expected the stations to be slow because xarray asks for every row by every column. It does, but 36 of 44 s went before that: a lazy pointwise selection
spells out an index for each of the 55 million values, and then sorts them. Declaring support for such indexes would not have helped. So the Variable
recognises a list of places, and returns the same fields with one new horizontal axis.

A mean cannot be made quick by reading faster, since it is 135 million values. `mean`, `min` and `max` over time now go to the lake. The danger is that the lake's
statistics are not xarray's: it weighs uneven steps, subtracts running totals, averages directions round the circle, and gives NaN where xarray skips. So only evenly
spaced instants, or values with periods of their own, are sent. An answer is used only if it counted just the selected steps, and cells that come back NaN are read after all.
A sea-only field therefore still reads its land.

xclim walks `Dataset.indexes`, which fails for an index that has no pandas form, so the index of cells offers a range.

## Calls in which xarray asks no index

Cubic `interp` gave NaN across the seam, and after `assign_coords` a point near the seam or a pole got the wrong cell. Linear `interp` was refused, by a pandas index
that noticed xarray's search for the nearest columns. The other methods make no such search, and an assigned coordinate never meets the old index.

| Option | Why not, or why |
| --- | --- |
| A subclass of Dataset | `view["2t"]` is a plain DataArray |
| Coordinates whose arithmetic returns a marked variable | It misses `.values` and `xarray.where` |
| **Wrap `Dataset.interp` and the two `update` methods** | They are public, and every such call ends in one. It changes xarray for the whole process once a view is opened, so an object without a view's index passes through untouched |

`interp` now goes round instead of refusing, and the pandas index is gone.
