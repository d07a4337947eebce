# Zarr stores and exports

## The problem

No tool could open a run by its address, and training from the lake took 234 ms a step where a local Zarr store took 3.9.

## A chunk that fails

A trial server failed one chunk of three, in each way, for each client.

| Client | Gives fill without a word on |
| --- | --- |
| zarr 2.18, 3.1 and 3.5, xarray, obstore, zarrita | 404 |
| TensorStore | 404 and 204 |
| zarr 2.16 with fsspec 2023.12, GDAL 3.12 and 3.13, R's `stars` | Every error status, and a dropped connection |

Only a 200 whose body cannot be decompressed made all fail. Without compression, zarrita read the error's text as numbers. So chunks are always compressed, even all-NaN chunks are sent, and a failure is such a 200.

## The address

| Option | Verdict |
| --- | --- |
| A token in a header or a query | Anemoi's reader sends no header, and a query breaks zarr-python |
| The user's read token in the path | It would read everything that the user may |
| A store that the catalog records, under a short name | An entry for each address, and only its site could serve it |
| **The read token and the selection, encrypted together under the lake's secret** | Chosen. Any gateway can serve it, tokens need no new claim, and a revocation ends it |

A worker lays the store out again from the selector and the snapshot. If rights or expiry had changed the listing, a chunk would then hold other steps than the metadata says. So the address carries a digest of the layout, and a worker that finds another refuses.

## One layout for all three

The store in the process, the address and the export all use one function from a key to bytes, over the lazy view. xarray's own `to_zarr` was not used, since it needs Dask to leave values unread, and writes the metadata first.

An export reads blocks of 16 million values: all of a small grid or 16,384 cells of a large one, by as many steps as fit. The view does not know where the lake's cubes begin, so a block's two ends may each read a cube again.
Anemoi's statistics come from a second pass over the written chunks. That needs no saved state to resume, and describes the rounded values that a training reads.

## Where the time went

These are single runs on a busy machine, as for [the import](import.md#where-its-time-went).

| | At first | Now | Why |
| --- | --- | --- | --- |
| `cf` export of 546 MB, client's CPU s | 19 | 8.9 | Each block built and decoded a Python list for each of its 16,384 cells, and was copied into an array of NaN |
| `anemoi` export, nodes' CPU s for a GB | 65 | 6.6 | A wide answer was cut into batches of a few steps, each of which read the same cubes. It now comes in bands of cells |
| A 30-year series by the address, over `extract` | 3.2 to 3.5 | 2.5 and 3.0 | A chunk went through a file, and had 8 cells where it now has 4 |

A later profile showed a third of an export's CPU in copying values and in clearing fresh pages. Four changes followed, which were timed together, on 531 MB and a busy machine.

| Change | Its part of the profile before |
| --- | --- |
| A run that was imported in two halves has two streams, whose rows were copied twice to put them in order. They are now copied once | 17% |
| The kernel decodes a band of cells into its place, and not into a buffer first | 12% |
| A matrix of 8 MB or more takes the memory of the last one | 16% |
| Anemoi's statistics are taken from the block in memory, and a whole grid is asked for without working out its box | Not told apart |

The client's CPU went from 10.2 to 7.9 s for maps, and from 20.6 to 11.3 s for Anemoi. Over a second of each is the loading of xarray.
A block of a large grid still names its 16,384 cells as points, which is a tenth of what is left.

## Beside the targets

These are three runs of `benchmarks/in_and_out.py --days 1024` on an idle VM of 32 cores, with 4.35 GB of GRIB and the lake in memory. A time limit cut the second run off before its series.

| | The runs | Beside its measure | Target |
| --- | --- | --- | --- |
| `download`, MB/s | 159, 188, 209 | | |
| Export for maps | 332, 257, 305 | 1.4 to 2.1 times | 0.5 |
| Export for series | 213, 190, 182 | 0.9 to 1.3 times | 0.5 |
| Export for Anemoi | 263, 263, 269 | 1.3 to 1.7 times | 0.5 |
| A 30-year series by `extract`, ms | 6.3, 5.1 | | |
| By `lake.zarr` | 12.8, 9.8 | 2.0 and 1.9 times | |
| By the address | 14.4, 11.9 | 2.3 times | 3 |

The earlier ratios of 0.3 and 0.4 were of 390 MB, where the start counts, and on few cores. With 531 MB on six cores the old code had 0.3 to 0.4 too, and the new code was not timed there.
An export wins here because it reads eight blocks at once, and because nodes must code a download's messages again. It still takes four to six times a download's CPU in the client, and about as much as a download in all.
