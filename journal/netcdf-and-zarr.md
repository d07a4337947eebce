# NetCDF and Zarr

**The problem.** CMIP, CORDEX, CESM and ICON write NetCDF or Zarr, and the lake refused both. Of 33 real files, CDO got ten in, two of them with wrong dates.

## One storage path

The client makes a [stated field](calendars.md#fields-that-name-themselves) of each horizontal slab, and hands those to the code that sorts GRIB into steps.
Merging files of one variable, replays, attempts and "a refused file saves nothing" then needed no code.

The other option was to plan all steps from the files' coordinates, and read values while sending. It would need no scratch space, and would overlap decompression with the upload.
But a damaged chunk would be found after earlier steps were saved. It was not built. The price is scratch space as large as the uncompressed input.

A file that is chunked for series is read chunk by chunk into a scratch file, and its slabs are taken from there. Reading slabs in bounded blocks would decompress every chunk once for each block.

## Choices

- **A mean's time.** It is keyed by the start of its period, since mid-month times are unevenly spaced. Making the file's time the valid time would have put CESM's January, stamped 1 February, under `month=2`. So the soft key `timeoffset` changes only what results show. The cost is that `valid=` does not find a field by the time that a result shows.
- **`cell_methods`** follow the step type in `Variable.step_type`, since older processes refuse a further field. That suffix also marks a stated field. Only those get run names from CORDEX's keys, so no stored run is renamed.
- **Grids that fit no template** are named by a digest of their coordinates, and their grid file is saved before their fields. Projected grids are among them, so they come back as a list of cells.
- **Constants beside a series** are left out and named. As a step in 1970 they would stretch the run's listing, and break a running model's step.

## Numbers

All are from a machine with a load of about 60 on 32 cores.
`python -m benchmarks.netcdf --series 2` has 30 years of daily `noleap` float32 on 3,072 cells, as yearly zlib files and as 24-bit GRIB. Cold means out of the page cache.

| | GRIB | NetCDF | Target |
| --- | --- | --- | --- |
| Cold point, four places, ms | 17, 69, 16, 32 | 11, 14, 14, 9 | At most 1.5 times GRIB's |
| The same by `open_mfdataset`, s | | 37, 31, 40, 37 | At least 100 times ours |
| Ingest, MB of files a second, at first | 24.5 | 10.6 | At least half |
| The same, with dates converted 128 days at a time | 27.6 | 15.2 | At least half |

Each ingest was run once, so the last row is too close to call. In three alternate runs, that change took the client from 151 to 207 µs a field down to 114 to 189. The largest part of the rest is reading and decompressing.
`open_mfdataset` had files chunked for maps, which is its worst case.

Reading a file chunked for series took 3.1 s of CPU and 585 MiB at 197 MiB, and 10.6 s and 680 MiB at 1,977 MiB. Nothing was sent in that test.

**A miss at first, which is [closed below](#tiny-fields).** Seventeen real float32 files sealed to 5.35 MB, where zlib at level 4 on each shuffled field gives 4.54 MB without any header.
Files cut down to under 10 cells a field make 0.85 MB more than zlib, which is the whole excess. The others with several steps or levels range from 71% to 111% of zlib's size, and single fields from 103% to 157%.

Nineteen of twenty real files gave xarray's values and times, and its coordinates where they list them, in `cubelake verify`. The other has named regions and no grid, and is refused.

## Memory

Ten times the input took 601 MiB for 344. The first guess was the spool's 256 MiB alone. Other shapes of input showed five more causes.

| What grew | Now |
| --- | --- |
| The spool kept 256 MiB of fields in memory | Fields that were made from arrays go to its file after 1 MiB |
| A list of every field, by step | A temporary SQLite table. A sorted NumPy array would still have grown |
| HDF5 caches 64 MB of chunks for each variable | No cache, since each chunk is read once |
| One read took any number of chunks, and time bounds often have one for each time | At most 1,024 slabs or times a read |
| Several Python objects for each time | Arrays |
| 64 MiB of new variables waited to be named on threads | Stated fields need no ecCodes, and are named at once. That alone took 356 MiB to 289 |

The client's peak in MiB, once each, at a load of about 30. Libraries take 276 of them.

| Input | Before | Ten times as much | After | Ten times as much |
| --- | --- | --- | --- | --- |
| Files of 150 maps of 57,600 cells, 33 MiB | 363 | 618 | 288 | 289, and 292 at 100 times |
| One file of three such variables | 355 | 932 | 287 | 289 |
| Eight yearly files of 3,072 cells, 35 MiB | 325 | 575 | 286 | 303 |
| The same as one file | 363 | 728 | 295 | 324 |
| That, chunked for series | 388 | 777 | 307 | 326 |
| That as Zarr | 346 | 636 | 327 | 346 |
| 15,000 days of four cells | 393 | 1,430 | 306 | 376 |

Memory no longer follows the bytes. It still follows the number of steps, since the receipt lists each one: 0.5 kB a step in the last row. Programs read that list, so it stays.

## Tiny fields

Of the 5.35 MB, digests were 1.44 and frames 0.60, mostly of fields with 2 to 6 cells.

| Option | Verdict |
| --- | --- |
| Shorter digests | That is a weaker checksum |
| One digest for 512 fields, and each field's computed from its cubes | One damaged cube would leave 512 fields unproven, a lost field could not be recognised, and each replay would decode cubes |
| Store only the bytes in which a note's frames differ, as changes | Built. Frames fell to 0.11 MB, which alone was not enough |
| Keep the messages themselves in the note of digests, wherever that packing makes them shorter than their digests | Built. Digests fell to 0.73 MB |

A reader hashes those messages, so it gets the same 128 bits from one note under the same checksum, even if the cubes are lost. The values of such fields are stored twice, and that is still the cheaper way.
For the 43,320 fields of two cells, digests take 693 kB, zstd of the messages 405, their varying bytes 184, and the changes of those 182.

The seventeen float32 samples now seal to **4.15 MB**, where zlib needs 4.54. That counts whole shard files on one node, but not the grid files, as zlib's size counts no coordinates.
Seven are still larger than zlib's by themselves: the four single fields by 3 to 57%, and three others by 3 to 6%.

## What had to be shown

Checked on two sites of three nodes, with the 20 real samples and 39 files made for the purpose. Those have six calendars, years 1 to 2308, the reform of 1582, four NetCDF formats, Zarr 2 and 3,
packed and plain integers, levels, members and sectors, and regular, uneven, Gaussian, rotated, Lambert, curvilinear, unstructured, UGRID and HEALPix grids.

| Line | Evidence | Verdict |
| --- | --- | --- |
| xarray's values, times, calendar and coordinates, for points, boxes and whole fields, before and after sealing | `verify`'s comparison passed for 19 samples and 38 made files, both times | Met |
| Only the climatology may be refused, and raw output is told to `--set` | It alone of the samples is refused, and nine are told to name a model. A made file with NaN coordinates is refused by name | Met |
| Whole fields come back as NetCDF or Zarr | All 57 were saved both ways, and reopened with their values and calendar. A grid with both 0° and 360° has that meridian once, and a constant gets a time axis | Met |
| A seeded test of Datasets, series and statistics | `tests/cf/test_drawn.py`, with 20 seeds. Calendars in requests, schedules and exports are in `tests/calendars` | Met |
| The main job takes at most 1.5 times GRIB's wait | 17, 11, 15, 9, 14 and 10 ms, against 18, 13, 17, 11, 15 and 13 | Met |
| A cold point is 100 times faster than `open_mfdataset` | That took 33 to 39 s | Met |
| Ingest at half of GRIB's bytes a second | 12.4, 12.0 and 12.1 MB of files a second, against 19.5, 20.7 and 19.5 | Met |
| The float32 samples seal to zlib's size | 4.15 MB against 4.54 | Met |
| Ten times the input takes ten times the time | 33, 330 and 3,300 MiB took 3.6, 7.8 and 37.6 s | Met |
| And no more memory | 288, 289 and 292 MiB | Met, but for the receipt's list of steps |
| A tutorial, and tests that make their own files | `docs/netcdf.md`, which `tests/test_tutorials.py` runs | Met |

The points and ingests are three runs of `benchmarks.netcdf --series 2 --points 2`, side by side at a load of 35.

## Wrong guesses

- Bounds were taken to have their coordinate's units, as CF demands. xarray writes Zarr stores in which they do not, and the drawn test got periods at every hour of the day. Bounds now keep their own units, and a time outside its bounds is refused.
- A few Gaussian parallels are even to 0.0001°, and were filed as a regular grid. The Gaussian template is now tried first.

## Corner cases

These rare cases complete [NetCDF and Zarr](../docs/netcdf.md) in the manual. They describe the lake as it is now.

**Values**

- A source looks unfinished if a variable has no value at the last time of an unlimited dimension or of a store. So it does if that time has the cells of the two before it up to some point, and then none. Those times may lie in the call's earlier files.
- A store's arrays are read as they are, whatever its consolidated metadata say. Only the receipt's list of steps grows in the client's memory.
- A valid range may be stale, which is why a value outside it refuses the file. These become NaN instead: the variable's `flag_values`, usual fills such as -9999 and 1e20, and an integer type's last eight codes, if the range ends an eighth of the type below them. A minimum above its maximum is no range. `valid_range=mask` does as netCDF4 does, and sets no key.
- Codes have the units `flag table`. If all of a variable's `flag_values` lie outside its range, they are missing values and not codes, in a store or Dataset too. A name that calls a variable a fraction of a type does not make it a code.
- `kg kg-1` and `kg/kg` are the same units. Requests need not name the key `restated`.

**Time**

- An instant that names another coordinate with the standard name `time` is dated by that. It is refused if that lies outside the dimension's bounds, or more than a step from a dimension without bounds. Times in float32 are taken for the round times that they stand for.
- Fields that differ only in `timeoffset` make one series, and `series.keys()` has each one's own. A statistic of such a series is dated by the periods' starts. `reinstate` also gets `Conflict` if any site that answers has the period with another time.
- Bounds that end at the last sample, as CDO's do, give whole months or years if most of a file's periods, and at least two, lack the same step. Other such bounds need `timespan`, and so does a first period that begins minutes early. The bounds then choose each period, and the file is refused if they contradict the length. A first period of no length is skipped.
- Values without a method are monthly means if their bounds are months and their times lie mid-month.
- A sum without bounds is taken for a running total if it grows in nearly all cells at over 12 steps of one call, and at over twice as many as those at which it falls. Two steps are enough if no cell falls, and cells of many different values stay as they were while others grow. A single step cannot show it, nor can a few in which the rain never stops or a flux changes its sign.
- A lead without the two forecast coordinates is refused, even a scalar one, unless a coordinate has the standard name `time`.

**Grids**

- Degrees may count southwards or westwards. Under a rotated pole, axes are rotated if they are called `rlat` and `rlon`, and otherwise need standard names.
- Corners may come in any order. A cell with a corner far from its centre takes its area from the spacing of the centres, with a warning. If the cells lie in no rows and columns, the file is refused instead.
- On rows and columns, stated areas are refused if they are 10 times those of the spacing, or 100,000 times smaller, as with wrong units. An area mean or sum is refused if a grid file's areas add up to over 1.1 Earths.
