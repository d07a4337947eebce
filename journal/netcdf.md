# NetCDF for xarray and CDO at once

## The problem

The file was the xarray Dataset, and only xarray had ever read it. CDO refused any file with a level,
member or model. compliance-checker rejected units such as `(0 - 1)`.

## What the tools accept

Tried with CDO 2.5.0 and compliance-checker 6.1. The first guess was that putting time first would do.

| Dimensions | CDO | The checker |
| --- | --- | --- |
| time, level marked `axis=Z`, cell | Opens | No error |
| time, member or model, cell | "Unsupported array structure" | Crashes on a string coordinate; warns of a character one |
| The same, with members marked `axis=Z` | Opens, as levels | An error, unless members go "up" |
| The same, with models marked so | Dies on the text | Two errors |
| time, member, level, cell, in either order | "Unsupported array structure" | |
| Five dimensions | Skipped | |

So CDO has room for one dimension besides time and cells, and it must be a vertical one.

| Option | Cost |
| --- | --- |
| Fold all into one false vertical axis | `sellevel` means nothing, `vertmean` mixes models, and xarray loses its dimensions |
| Only a variable for each model and member | Every program that reads `file["2t"].sel(model=...)` breaks |
| **Both: the whole variable, marked `cdi="ignore"`, and its parts** | Twice the bytes, where there are such dimensions |

Several runs of several steps have a two-dimensional time, so their parts lie along `valid_time`. Where
runs overlap, they are also parted by run or by step, whichever are fewer.

`result.save`, median of five, on a shared 32-core AMD EPYC VM at a load of 26, so times are rough:

| Answer | Before | After |
| --- | --- | --- |
| A point, 87,656 times | 49 ms, 1.4 MB | 29 ms, 2.1 MB |
| A point, 8 models of 10,957 times | 19 ms, 0.8 MB | 33 ms, 1.9 MB |
| 125 cells, 87,656 times | 121 ms, 88 MB | 155 ms, 89 MB |
| 125 cells, 8 models | 80 ms, 88 MB | 268 ms, 176 MB |
| 10 cells, 51 models of 100 times | 18 ms, 0.4 MB | 70 ms, 1.1 MB |

Zarr and `to_xarray()` have no parts. Values are written a block at a time, since xarray would copy a
transposed array whole, and the array may be a file larger than memory.

## Storing it once

Twice the bytes was not needed after all. HDF5 has virtual datasets, which show a selection of another dataset,
even in the same file, and the NetCDF library reads them as ordinary variables. It cannot write them, so h5py adds
them afterwards. The whole variable is the real one, so that a reader without them loses only CDO's parts.

| Two models, four variables, 10,957 days | Values | Copied parts | Virtual parts |
| --- | --- | --- | --- |
| A point | 0.7 MB | 1.9 MB | 1.1 MB |
| 108 cells | 75.7 MB | 157.5 MB | 77.9 MB |

CDO 2.1.1 took 1.3 s over one part's mean, and 2.2 s on its own plain copy. netCDF4 and h5netcdf read the parts from
disk and from memory. netCDF-Java, and so Panoply, could not be fetched and is untried.

**That was undone.** R's ncdf4 cannot open a file that has a virtual dataset, and NCO cannot cut one, even for the whole
variable. So the parts are copies again, at the sizes in the table's third column, and both tools read the file.
The virtual design is `client/export/aliases.py` at commit 238e1e2e.

## What is still warned of

The checker finds no error. Three of its recommendations are declined: `2t` starts with a digit (renaming
it breaks every user), `model` is text named as its dimension (xarray's index), and `cell` follows
`levelist` (CDO's order). Bounds of a two-dimensional time are stored but not marked as bounds, since CF
would take them for a polygon's corners.

## Units

ecCodes 2.50's tables spell units in 409 ways. Asking UDUNITS whether it reads one is no test: it reads
`C` as coulombs, `ms-1` as per millisecond and `kg C m-2` with a charge in it. So `export/cf.py` respells
60, passes what fits a small grammar, and gives no `units` to the other 91, mostly code tables. UDUNITS
reads all 318 that come out. ecCodes also gives totals in J m-2 the standard name of a flux; those are dropped.
