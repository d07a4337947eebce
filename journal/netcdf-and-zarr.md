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

**A miss.** Seventeen real float32 files sealed to 5.35 MB, where zlib at level 4 on each shuffled field gives 4.54 MB without any header.
Files cut down to under 10 cells a field make 0.85 MB more than zlib, which is the whole excess. The others with several steps or levels range from 71% to 111% of zlib's size, and single fields from 103% to 157%.

Nineteen of twenty real files gave xarray's values and times, and its coordinates where they list them, in `cubelake verify`. The other has named regions and no grid, and is refused.

## Wrong guesses

- Bounds were taken to have their coordinate's units, as CF demands. xarray writes Zarr stores in which they do not, and the drawn test got periods at every hour of the day. Bounds now keep their own units, and a time outside its bounds is refused.
- A few Gaussian parallels are even to 0.0001°, and were filed as a regular grid. The Gaussian template is now tried first.
