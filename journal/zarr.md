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

Of 390 MB, a download took 3.6 s, a `cf` export 9.1 s and one for Anemoi 11.6 s, under a profiler. That is 0.4 and 0.3 of the download's rate, and misses the target of a half.
An export writes 1.6 times the bytes, syncs each chunk, and first loads xarray for a second or more.
