# Earlier figures

Timings that the manual once held, with their methods. Unless a section says otherwise they are of version 0.1, in which
each node kept whole copies and a time-ordered series copy of them. [Performance](../docs/performance.md) has the current ones.

## The main job, when sealing was new

Commit 9e64345, with 87,656 fields at nside 32, all sealed. Three sites had two gateways each, the embedded catalog, no TLS, no ingest
and undelayed links. They ran with the clients on an otherwise idle 32-vCPU AMD EPYC VM, whose host had other tenants and may
cache cold reads. Every value was checked, and no answer was refused, partial or wrong.

```sh
cubelake up lake --nodes 3 --detach && cubelake bench load lake --nside 32
cubelake bench once lake --cache warm --cache cold --runs 15 --seed 1
cubelake bench mix lake --rate 200000 --seconds 20 --seed 1
```

| Milliseconds: the median of three rounds, and their range | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Three nodes a site (code 1+2), warm | 17 (16-20) | 65 (59-67) | 213 (171-226) |
| Cold | 20 (17-21) | 82 (69-96) | 244 (210-275) |
| Six nodes a site (code 4+2), warm | 16 (16-19) | 71 (65-75) | 283 (271-301) |
| Cold | 16 (15-16) | 69 (62-73) | 294 (277-303) |
| Three nodes, p99 in the mix at 200,000 an hour | 62 (47-78) | 180 (114-210) | 375 (358-386) |

A request of the mix costs the lake 73 ms of CPU (60 to 75), of which nodes take 54 and gateways 18.

**Sealed reads are slower than the release's series copy.** A request of the mix costs a third more CPU: nodes take twice as much,
and gateways a third less. On three nodes, single warm requests take 12 to 19% longer, cold points and small basins about a third longer, and
the small basins' p99 is a third higher. Most of those ranges overlap the release's. On six nodes, a cold full basin takes a fifth longer.
Points' p99 is a third lower. The journal has each round beside the release,
and the series copy beside reads of single fields.

## Beside other systems

87,656 fields at nside 64, from the request to float64 arrays, at places never asked before, with every
value checked against ecCodes. The lake, its client and each peer ran in turn on the same 16 cores of a
32-vCPU AMD EPYC VM with a virtio disk. Other work kept the VM's load at 16 to 37. The lake had three
sites on the embedded catalog, one copy, and undelayed links. Cold is after `posix_fadvise(DONTNEED)`;
the VM's host may still cache. The lake's reads were timed before the first release.

```sh
cubelake up lake --copies 1 --detach && cubelake bench load lake --keep gribs
cubelake bench once lake --cache warm --cache cold --runs 15
python benchmarks/peers/array_peers.py time gribs stores --peers icechunk omfiles omfiles-by-cell
```

GribJump 0.13 ran on FDB 5.25 with 16 threads, prebuilt indexes and a data file a year. Figures are median
seconds: of 3 runs for peers, and of 15 for the lake, which was timed before, between and after them.

| | Point, warm | Point, cold | 1,000 cells, warm | 1,000 cells, cold |
| --- | --- | --- | --- | --- |
| cubelake | 0.012, 0.014, 0.016 | 0.019, 0.020, 0.017 | 0.20, 0.21, 0.26 | 0.39, 0.36, 0.41 |
| FDB + GribJump, request list | 9.9 | 17.4 | | |
| GribJump, known paths | 3.3 | 8.0 | 8.0 | 11.4 |
| Icechunk, rechunked | 0.42 | 0.36 | 3.7 | 3.8 |
| omfiles, a year's chunks together | 0.007 | 1.9 | 0.51 | 4.5 |
| omfiles, a cell's chunks together | 0.007 | 0.12 | 0.63 | 0.94 |

| Times faster than | Target | Worst round | Best round |
| --- | --- | --- | --- |
| GribJump's fastest call: point, warm | 100 | 213 | 278 |
| Icechunk: point, warm | 10 | 26 | 35 |
| The best peer: point, cold | 2 | 6.1 | 7.0 |
| GribJump's fastest call: basin, warm and cold | 15 | 31 and 28 | 40 and 31 |
| The better omfiles: basin, warm | 2 | **1.96** | 2.6 |
| The better omfiles: basin, cold | 2 | 2.3 | 2.6 |

Warm omfiles runs inside the reading process, and is twice as fast for a point. Single warm basins took
0.15 to 0.65 s. The peers' times move with the VM's load too: `journal/baseline.md` has a faster set,
against which the worst rounds here would be 197 for the point, and 1.7 against omfiles for both basins.

| Answer | Bytes between sites | Against |
| --- | --- | --- |
| Point | 473 kB | 1.01 of the float64 values |
| 125 cells | 12.4 MB | 0.85 of the 16-bit values; 1.18 of their share of the CCSDS messages |
| 1,000 cells | 90.5 MB | 0.77 of the 16-bit values; 1.08 of their share of the CCSDS messages |

### Ingest

One writer, with a durable acknowledgement for each step, on the same cores and disk, in three
alternating rounds. The series copy was on. FDB flushed once a step, and GribJump's indexing is added
as CPU time.

```sh
cubelake bench ingest lake --steps 1095                               # 8 fields of 74 kB a step
cubelake bench ingest lake --nside 2048 --steps 4 --fields-per-step 3
```

| | Small fields a second | Large fields, MB/s |
| --- | --- | --- |
| FDB + GribJump | 315, 279, 317 | 89, 118, 117 |
| cubelake, one copy | 507, 490, 583 | 369, 401, 305 |
| Times faster (target 2) | **1.6**, **1.8**, **1.8** | 4.1, 3.4, 2.6 |
| cubelake, three copies on one disk | | 294, 299, 268 |

The target is missed for small fields, where a step waits for four syncs in a row. Without GribJump's
indexing, the ratios there are 1.1 to 1.3. Small fields were timed on eight cores at load averages of
13 to 31. Large ones averaged 87 MB for the lake and 100 MB for FDB, and were timed before nodes
wrote them past the page cache.

Until it is sealed, each copy takes 1.03 to 1.04 bytes for each byte ingested. Sealed storage has the figures for afterwards.

## Under load

One 32-vCPU AMD EPYC VM with 125 GB and a virtio disk ran everything, load generators included, and
nothing else. Each of three sites had two gateways, three nodes, three etcd members and three copies,
and was sent 40 fields a second that expired after 20 s. Links had 60 ms, 0.1% loss and 10 Gb/s.
Requests are the mix, each over 87,656 fields. A refusal
counts as an endless wait. A trial has few full basins, so their p99 is the slowest or nearly so.
Capacity has trials between separate machines.

### Over real TCP

```sh
sudo env "PATH=$PATH" benchmarks/long_links/trial.sh /dev/shm/lake 50000:120 500000:60
```

Each site is a network namespace with a generator of its own. Links have MTU 1500 and TLS, the system's
default algorithm is BBR, and the data is in tmpfs. Commit d4c04d0 alternated with the first release,
304b76e, for three rounds. No answer was partial or wrong.

| Each round's p99, seconds | Point | 125 cells | 1,000 cells | Refused |
| --- | --- | --- | --- | --- |
| **50,000 an hour**, for 120 s. Allowed | 0.25 | 1 | 5 | |
| d4c04d0 | 0.19, 0.20, 0.18 | 0.69, 0.68, 0.70 | 1.4, 1.3, 1.4 | None |
| First release | **0.40**, **0.33**, **0.33** | 0.70, 0.66, 0.68 | 1.6, 1.3, 1.2 | None |
| **500,000 an hour**, for 60 s. Allowed | 1 | 2 | 10 | |
| d4c04d0 | 0.81, 0.49, 0.51 | 1.70, 0.98, 0.96 | 5.2, 3.3, 3.1 | 22, 0, 0 |
| First release | **1.16**, 0.69, **endless** | **endless**, 1.51, **endless** | 7.1, 5.0, **endless** | 77, 0, 130 |

The median point takes 0.09 s at 50,000 an hour, and 0.18 to 0.30 s at 500,000. The higher rate, some 8,400
requests a trial, leaves little to spare on this machine, which also carries the links' packets. Ingest
steps then had a p99 of 1.1 to 3.5 s, against 0.10 to 0.18 s at the lower rate.

### With faults, and at higher rates

```sh
python benchmarks/under_load.py lake calm faults overload basins
python benchmarks/under_load.py lake rates --gateways 4
```

**These links are a proxy, which is kinder than real TCP**, and have no TLS. The data is on disk. Each row
is one trial of commit f076273, of 60 s unless stated, with no answer refused, partial or wrong.
Figures marked † are of earlier commits, before the first release.

| p50 / p99, seconds | Point | 125 cells | 1,000 cells | Largest gateway, MB |
| --- | --- | --- | --- | --- |
| **50,000 an hour.** Allowed | 0.25 | 1 | 5 | |
| Calm | 0.08 / 0.15 | 0.18 / 0.32 | 0.58 / 0.65 | 151 |
| **500,000 an hour.** Allowed | 1 | 2 | 10 | |
| Calm | 0.10 / 0.21 | 0.19 / 0.36 | 0.60 / 1.11 | 184 |
| **500,000 with a fault.** Allowed | 2 | 4 | 20 | 500 |
| A node killed midway | 0.10 / 0.20 | 0.20 / 0.29 | 0.61 / 0.82 | 175 |
| A node that runs a hundredth of the time | 0.10 / 0.19 | 0.19 / 0.28 | 0.60 / 0.76 | 180 |
| One analyst with 8 full basins always in flight | 0.20 / 0.41 | 0.32 / 0.99 | 1.17 / 2.84 | 196 |
| One link cut to 1 Gb/s, and 3 more full basins in flight: 71% full | 0.18 / 0.37 | 0.33 / 0.77 | 1.35 / 2.57 | 195 |
| One link cut to 0.6 Gb/s, and 9 more in flight: 93% full | 0.26 / 0.44 | 0.97 / 2.29 | 7.03 / 15.96 | 198 |
| All node files evicted from the page cache every 2 s | 0.15 / 0.31 | 0.24 / 0.65 | 0.82 / 1.34 | 188 |
| 24 readers that take 30 s over each full basin | 0.11 / 0.26 | 0.20 / 0.60 | 0.67 / 1.56 | 282 |
| **Four gateways a site.** Allowed | 1 | 2 | 10 | |
| 1,000,000 an hour (25 s) † | 0.13 / 0.27 | 0.22 / 0.40 | 0.71 / 1.18 | 295 |
| 1,200,000 an hour † | 0.18 / 0.39 | 0.29 / 0.60 | 0.99 / 1.84 | 334 |

- **On a link that stays full, full basins can miss.** They give way to small ones. Three more trials of
  `saturated-link`, with data in tmpfs, had a p99 of 0.42 to 0.46 s for points, 2.2 to 2.6 s for 125 cells, and
  **24.0**, 19.9 and 17.7 s for 1,000. In the first two the generator sent up to 6.6 and 2.8 s late, which
  counts in the wait.
- **The highest rate held is 1,200,000 an hour** †, or 37,500 for each of the machine's cores. A request
  then cost the lake 53 ms of CPU (gateways 24, nodes 17, catalog 12), which is 68,000 an hour for
  each core that it kept busy. No higher rate was tried but the overload below.
- **When every request is a full basin, 30,000 an hour held** † (p99 1.4 s, in a trial of only 10 s).
  35,000 (30 s) and 45,000 (20 s) did not: both had a p99 over 7 s against 5, and the generator itself
  sent up to 3.5 s late. A basin costs the lake about 1 s of CPU.
- **A crowd is queued, not refused.** Offered 2,000,000 an hour for 10 s, a lake of six cores answered every
  request: points in 2 s at the median and 11 s at p99, and basins within 25 s. No gateway passed 221 MB.
  Two runs of `benchmarks/under_load.py DIR crowd --cores 6 --no-links --ingest 0 --nside 32 --catalog embedded`, before sealing.
- **A slow node stalls ingest at a site of only three**, since a step waits for three copies. That
  site fell a minute behind. With a fourth node, writes go round the slow one.
- Eviction does not reach the cache of the VM's host.

The journal has earlier and worse trials, and says what changed.

## Every feature

```sh
TMPDIR=/dev/shm python -m benchmarks.everything    # about 3 minutes; or name cases, such as `ensemble`
```

Two sites of four nodes and two gateways, with three copies in tmpfs and undelayed links, all on 8
cores of a 32-vCPU AMD EPYC VM whose other cores were busy. Each figure is the median of three runs,
which differ by up to a factor of two. Within a run, reads are warm medians, with values checked against
ecCodes. Fields are 5 kB unless stated. The package was installed by pip, which caches Python's
bytecode: commands start more slowly without that.

### Reading

One hourly stream of 100,800 steps, through Python unless stated.

| Request | ms |
| --- | --- |
| A point: one field; every field; one hour of each day | 5; 10; 8 |
| Three uneven hours of each day; 2,100 listed dates | 43; 21 |
| Half of the dates missing; every other time missing | 8; 15 |
| Polygon; circle; trajectory; box of 64 cells; 100 stations | 16; 20; 18; 21; 37 |
| That box as `area-max`; `daily-max`; `area-min/daily-min` | 20; 39; 30 |
| `cost` | 4 |

| Shape of the archive | Fields | A point series, ms |
| --- | --- | --- |
| GRIB1; complex packing; JPEG 2000 (2° grid) | 2,000 | 3; 3; 4 |
| Steps sent through alternating gateways | 2,000 | 8 |
| One `ingest` call a day: ascending; shuffled; reversed | 1,000 | 5; 17; 30 |
| An ensemble of 5,000 variables: the answer; with its series | 20,000 | 85; **230** |

| Milliseconds for | A point, 100,800 values | | | A box, 1,536,000 values | | |
| --- | --- | --- | --- | --- | --- | --- |
| | from a result | HTTP | command | from a result | HTTP | command |
| `to_xarray`; `to_pandas` | 25; 5 | | | 7; 26 | | |
| Frames | | 7 | | | 9 | |
| NetCDF | 33 | 82 | 2,400 | 31 | 2,100 | 2,200 |
| CSV | 54 | 82 | 430 | 510 | 550 | 910 |
| Parquet | 19 | 28 | | 110 | 140 | |
| JSON | 12 | 33 | | 55 | 110 | |
| CoverageJSON | | 47 | | | 110 | |
| Zarr; a plot | 63; 1,100 | | | 51; 130 | | |

The NetCDF and CSV rows are one later run, at a load of 45. A new process spends most of 2 s loading xarray and the Dask,
Numba and Pint that it finds installed.

| Seconds for 100,800 steps | Python | Command | HTTP |
| --- | --- | --- | --- |
| `download` | 2.3 | 2.2 | 2.8 |
| `keys` | 0.34 | 1.1 | |
| `subscribe`, catching up | 1.3 | 2.4 | |
| `extend` | 0.003 | 0.27 | |
| `ls`, of about 1,100 streams | 0.010 | 0.74 | 0.003 |

### Writing and operating

| What | Time |
| --- | --- |
| A file of 20,000 fields: Python; command; HTTP | 3.1; 2.8; 1.7 s |
| 100,800 fields as bytes; 5,000 files of one field; 1,000 fields of 280 kB | 12; 1.1; 1.0 s |
| 2,000 fields of GRIB1; complex packing; JPEG 2000 | 0.8; 2.0; 2.9 s |
| A step of one field; from its start to a subscriber at another site | 5; 10 ms (slowest of 60: 54) |
| Steps of an ensemble (50 members, 100 params and levels): first; second; third | 1.8; 0.9; 0.3 s |
| 1,000 variables never seen before, through `ingest` | **5.7 s** |
| First start; `down`; `up` again; restart of a gateway; `status` | 1.0; 0.6; 1.3; 0.6; 0.3 s |
| Refilling an emptied node of about 1.5 GB; draining it | 13; 10 s |

### What is still slow

| Case | Cost | Way round |
| --- | --- | --- |
| Each `ingest` call with dates before the saved ones opens a side stream | 0.03 ms a stream, in every request over it | Give the files to one call, in any order |
| A variable's first field goes to ecCodes, in the gateway and in the client's `ingest`. Further ensemble members do not | Some milliseconds, on up to four cores | It is once for each process, so keep one `Lake` open in place of a command for each step |
| A request pays for each variable | 0.05 ms as series, and 0.15 ms more as a table | None |
| Complex and JPEG fields before they are sealed, and IEEE always, are decoded whole | 1 and 6 ms a field on a 2° grid | Run `cubelake seal` |
| `subscribe --cursor` saves the cursor after each line | 2 ms a step | `--after`, or in Python `ack()` now and then |

## Features

### End to end, beside polytope-mars

From the client to arrays, over HTTP to one site of three nodes, for 30 daily fields (10 levels where
the feature has levels). The peer is polytope-mars 0.3.14 on FDB and GribJump with 16 threads, on the
same messages. It runs in its caller's process and is timed up to its CoverageJSON. Both are warm.
These are medians of one run on 8 cores of a shared 32-core AMD EPYC VM at a load of 12 to 28. Times
under 10 ms vary twofold between runs: the first in the table has also been 7.7.

```sh
PYTHONPATH=. python journal/earlier-figures/features.py basin_nile.geojson --peer PYTHON_WITH_POLYTOPE_MARS
PYTHONPATH=. python journal/earlier-figures/features.py --grid H64 --days 300 --peer PYTHON_WITH_POLYTOPE_MARS
```

Milliseconds, and how many times longer the peer takes. **Bold** misses the target of 20x.

| Feature | HEALPix 64 | The same, 300 days | HEALPix 1024 | O1280 |
| --- | --- | --- | --- | --- |
| `timeseries` | 2.5, 24x | 9.7, **15x** | 5.7, **9x** | 4.7, **11x** |
| `position` | 5.1, **10x**† | 8.7, 80x† | 7.5, **12x**† | 5.2, **13x**† |
| `verticalprofile` | 5.5, **8x** | | 8.2, **5x** | 3.2, **19.9x** |
| 20 stations | 6.4, 21x† | 19, 30x† | 9.2, 74x | 19, 22x |
| `boundingbox`, 10° | 6.1, **18x** | 8.9, 240x | 16, 770x | 22, 170x |
| `circle`, radius 5° | 4.8, 49x | 9.8, 210x | 17, 460x | 17, 150x |
| `polygon`, 200 vertices | 6.5, 52x | 11, 190x | 15, 770x | 31, 160x |
| `trajectory` | 7.3, 47x | 8.4, 790x | 13, 2,400x | 14, 860x |
| `trajectory` through levels | 9.0, **6x** | | 19, 130x | 24, 28x |
| `frame` | 5.5 | 7.5 | 13 | 16 |
| The Nile, 18,957 vertices (over the peer's default limit) | 28 | | 71 | 56 |

† The peer read the values and then failed in its encoder, so its time is a lower bound.

Every miss is an answer of under 3,000 values, where each side's time is mostly its fixed cost: 3 to
10 ms for a request here, against 40 to 150 ms. The peer's circle holds a quarter fewer cells
(why). A shapefile costs what its polygon does, once read.

At ten times the size, on HEALPix 1024 (the same command):

| Feature | Values | ms | Client's peak, MB |
| --- | --- | --- | --- |
| 10,000 stations | 300,000 | 55 | 5.2 |
| 100,000 stations | 3,000,000 | 490 | 52 |
| A basin of 2,000 vertices | 453,240 | 15 | 4.9 |
| Ten times its vertices and area | 4,506,510 | 62 | 47 |

Memory and time follow the answer.

### Finding the cells

From the feature as JSON values to index ranges, on one core of a shared AMD EPYC VM, with the grid
already built. Medians in milliseconds, cells in brackets:
`python benchmarks/geometry.py basin_nile.geojson`.

| Feature | HEALPix 64 | HEALPix 1024 | HEALPix 2048 | O1280 |
| --- | --- | --- | --- | --- |
| One point | 0.04 | 0.04 | 0.04 | 0.04 |
| 10,000 stations | 5.8 | 6.5 | 6.3 | 5.4 |
| 100,000 stations | 74 | 78 | 78 | 78 |
| Box, 10° | 0.12 (87) | 1.1 (21,565) | 4.8 (86,278) | 0.48 (10,248) |
| Frame | 0.15 (57) | 0.83 (13,759) | 3.0 (55,188) | 0.41 (6,555) |
| Circle, radius 5° | 0.09 (95) | 1.2 (23,936) | 7.6 (95,770) | 0.64 (11,307) |
| Trajectory | 0.24 (37) | 0.88 (9,344) | 3.0 (37,376) | 0.68 (4,389) |
| Basin, 500 vertices | 0.51 (932) | 30 (239,301) | 75 (957,131) | 8.9 (138,802) |
| Basin, 20,000 vertices | 6.5 (932) | 28 (239,402) | 118 (957,558) | 15 (138,860) |
| Basin, 200,000 vertices, 10x the area | 69 (8,464) | 362 (2,169,076) | 764 (8,676,168) | 117 (1,199,796) |
| The Nile, 18,957 vertices | 5.0 (299) | 13 (75,724) | 31 (302,808) | 8.7 (44,918) |

Polytope's slicer on the same machine, stopped before it reads: its milliseconds, and how many times
longer that is than cubelake takes. `PYTHONPATH=. python journal/earlier-figures/geometry_polytope.py`.

| Feature | HEALPix 64 | HEALPix 1024 | O1280 |
| --- | --- | --- | --- |
| One point | 1.0, 11x | 2.7, 31x | 2.1, 52x |
| 100 stations | 3,100, 27,000x | 10,300, 94,000x | 7,600, 77,000x |
| Box, 10° | 1.9, 14x | 190, 140x | 93, 160x |
| Circle, radius 5° | 2.5, 26x | 190, 130x | 140, 160x |
| Trajectory | 10, 29x | 940, 1,200x | 450, 660x |
| Basin, 200 vertices | 110, 620x | 2,900, 2,900x | 1,400, 2,800x |

The stations go to Polytope as polytope-mars sends them, in one shape. As a union of single points
they take it 36 to 110 ms. Ratios for one point vary about twofold between runs.

## Polytope, EDR and other formats

A point series of 87,656 fields (eight daily series of 30 years, HEALPix nside 64), warm, from three local
sites with one copy in tmpfs and undelayed links. The machine was a 32-vCPU AMD EPYC VM that other work
kept at a load average of about 90, so all figures are noisy. Except for the NetCDF row, this section is of the storage
before sealing. Medians of 9 new points, from
`python benchmarks/front_ends.py LAKE`, last at 39d526e:

| Through | Time | Range |
| --- | --- | --- |
| The Python client, to arrays | 14 ms | 13 to 16 |
| polytope-client, to parsed JSON | 103 ms | 97 to 112 |
| earthkit-data, to xarray | 97 ms | 89 to 131 |
| OWSLib, a query for each of two models | 109 ms | 87 to 423 |
| `format=covjson`, parsed | 58 ms | 52 to 97 |
| `format=netcdf`, to xarray with its parts, at a load of 45 | 160 ms | 115 to 179 |
| `format=json`, parsed | 243 ms | 198 to 404 |
| `format=csv`, to pandas | 248 ms | 201 to 266 |
| polytope-mars 0.3.14 on GribJump with 16 threads, in process, with no server or client | 18.6 s | 17.6 to 21.4 |

The last row is 3 runs of `benchmarks/peers/polytope_peer.py series` on the same fields: 180 times as long as
polytope-client takes here. A worker's first answer takes up to 1 s, or 3 s for NetCDF.

The same series, while two other analysts ask without pause for a basin of about 90 million values. This is
`front_ends.py LAKE 32`: nside 32 on a virtio disk, with the lake and all clients on 8 cores of that VM, at a load of 35.

| The others get | Python client: median, p99 of 600 | polytope-client: median, p99 of 300 |
| --- | --- | --- |
| Nothing | 15 ms, 21 ms | 91 ms, 135 ms |
| CoverageJSON: 1.7 GB, ready in 3.6 s | 21 ms, 62 ms | 111 ms, 271 ms |
| Frames: 139 MB in 0.5 s, so far more often | 51 ms, 166 ms | 254 ms, 551 ms |

The slowest requests are those that meet the reading of a basin, which fills every core for a moment.

## Naming a field

`python -m tests.grib.measure`, medians on one core of a shared AMD EPYC VM:

| Operation | Time |
| --- | --- |
| Describe a field of a known variable, 72 kB or 99 MB | 10 µs |
| Describe the first field of a variable | 8.7 ms |
| Ask ecCodes for one field's key, with no cache | 4.7 ms |
| Split a 99 MB field from 64 kB chunks | 17 ms |
| Make a synthetic field at nside 64 | 1.1 ms |

The first field in a process takes 0.5 to 1.3 s, to start ecCodes. Each new length of period
counts as a new variable, and every hindcast, seasonal or `moda` field goes to ecCodes.

## Parsing and judging a request

Medians from `python benchmarks/query.py`, on one core of a shared 32-vCPU AMD EPYC VM.

| Work | Time |
| --- | --- |
| 8 daily series of 30 years at 3 sites, among 100,000 variables: parse, match, mask and judge | 0.45 ms |
| Judging 10,000 variables that share a timeline | 13 ms |
| The same when each lacks a day | 152 ms |
| Listing a million random gaps in an hourly series (24 entries) | 504 ms |

## The catalog stores

`python -m tests.catalog.stores.measure PART`, with etcd 3.4.16, all members on loopback and one
disk, on a shared 32-vCPU AMD EPYC VM that was busy with other work.

| `calls` | SQLite | etcd |
| --- | --- | --- |
| Read with nothing new, p50 / p99 | 0.007 / 0.015 ms | 2.4 / 4.0 ms |
| Append 1 kB and show it, p50 / p99 | 0.7 / 19 ms | 5.0 / 7.8 ms |
| Read 1,000 entries of 1 kB | 4 ms | 46 ms |
| Save / load a 100 MB checkpoint | 0.43 / 0.15 s | 8.1 / 0.8 s |
| Site restart holding it: reads, all three members | | 2.0 s, 10.6 s |

| `faults`, median (worst) of 7 | Next commit | All three serve |
| --- | --- | --- |
| The follower in use is paused | 0.21 s (0.22) | |
| The leader is paused | 1.1 s (2.0) | |
| One member, leader or not, killed and restarted | 1.1 s (1.2) | 1.4 s (3.1) |
| Two | 3.3 s (3.8) | 3.9 s (4.4) |
| Three | 1.9 s (2.3) | 2.5 s (2.9) |

`soak 40 1`, and `soak 40 2` on 3.4.23, restart one to three members under writes, one of them with
an old, empty or bit-flipped directory. In those 80 rounds none of 11,478 acknowledged writes was
lost, and all three served again after a median of about 3 s, and at worst 9.9 s.

`growth 450` makes 50 commits of 2 kB a second, with a 10 MB checkpoint every 20 s. From 90 s on, a
member's database stays between 56 and 59 MiB. Its directory settles at 242 MiB, and holds one more
64 MB log segment for a moment when the log rolls over.

## What a refusal costs

One gateway with TLS, idle at 90 MB, on a busy shared 32-vCPU AMD EPYC VM. Single runs of
`PYTHONPATH=. python journal/earlier-figures/refusals.py FOLDER`. A stall holds up the gateway's other requests.

| Request | Status | Time | Longest stall |
| --- | --- | --- | --- |
| A polygon of 19,000 vertices | 200 | 0.04 s | 1 ms |
| 999,000 vertices | 200 | 1.4 s | 0.10 s |
| 1,100,000 vertices | 413 | 0.6 s | 0.40 s |
| 63 MB of empty lists | 413 | 0.6 s | 0.18 s |
| Nested lists, just under the limit of items | 400 | 0.8 s | 0.70 s |
| 999,000 keys | 413 | 0.6 s | 0.51 s |
| Every minute of 9,999 years | 413 | 0.02 s | 3 ms |
| 90,000 levels by 90,000 members | 413 | 0.9 s | 26 ms |

The gateway's memory peaked at 480 MB through these, and at 860 MB with twenty of one kind at once.
Twenty of the nested kind stalled it for up to 1.8 s. So a token's holder who sends such bodies on
purpose can slow a gateway, though not exhaust it. The log names the subject, to revoke.

## Version 0.2

These had finer pieces than at true size, warm reads and the same dates in every request, so they flatter the real archive. The main job had 87,656 sealed fields at HEALPix nside 32.
Unless stated, they are medians of three runs on an idle 32-vCPU AMD EPYC VM (Zen 3). **Bold** missed a target of that time. [The final timings](final-timings.md) have the ranges.

### The main job

These figures are of version 0.2, with finer pieces than at true size and the same dates in every request. Each site has two gateways and three nodes, and links are not delayed.

```sh
cubelake up lake --detach && cubelake bench load lake --nside 32 --keep gribs --packing smooth-16 --as-it-is
cubelake bench once lake --cache warm --cache cold --runs 15 --running 0
cubelake bench mix lake --rate 200000 --seconds 15 --running 0 --cache warm
python benchmarks/peers/array_peers.py time gribs stores --peers icechunk omfiles omfiles-by-cell
```

| Milliseconds | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| cubelake, warm | **8.1** | 35 | **135** |
| Cold | 11 | 47 | 156 |
| p99 in the mix at 200,000 an hour | 42 | 99 | 208 |
| The same with TLS and etcd | 39 | 179 | 628 |
| omfiles, warm, in the reader's own process | 5.5 | | 164 |
| Icechunk, rechunked for series, likewise | 382 | | 2,900 |

The targets are a point as fast as omfiles, and a basin four times as fast.

| Cost | Reached | Target |
| --- | --- | --- |
| The lake's CPU for a request of the mix | **30 ms**: gateways 14, nodes 16 | 16 |
| The same with TLS and etcd | **50 ms**: gateways 27, nodes 20, etcd 3 | 33 |
| The highest rate with the lake on four cores, and p99 within 1, 2 and 10 s | **650,000** an hour | 1,200,000 |
| An idle lake with TLS and etcd | 0.18 cores | 0.21 |
| 1,000 values in 1,000 series (`benchmarks/many_series.py`) | 14.8 ms | 15 |

### Over real TCP, with faults

The method is that of [the manual](../docs/performance.md#over-real-tcp), in the layout of that version.
The table is of version 0.2 on a Zen 5 machine, with three nodes a site, finer pieces, repeated dates and its data in memory.
Each row is one run, or the worst of two, with no request refused. Basins are few, so their p99 is about the slowest.

| p99 in seconds | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| 50,000 an hour. Target, which a fault may double | 0.15 | 0.4 | 1 |
| No fault, two runs | 0.14 | **0.50** | 0.89 |
| A dead node | 0.15 | 0.30 | 0.81 |
| A slow node | 0.15 | 0.45 | 0.78 |
| A greedy analyst | 0.28 | 0.71 | 1.8 |
| 500,000 an hour. Target | 0.25 | 0.6 | 2 |
| No fault | 0.15 | 0.50 | **2.2** |
| A dead node | 0.17 | 0.67 | 2.4 |

The faults at the lower rate were timed with [another TLS layer](long-links.md#with-the-new-tls-layer). The slow node also held up ingest at its site of three, [as it must](../docs/ingest.md#what-an-acknowledgement-means).
A point alone takes 0.081 s at the median, or 0.099 s as a script's first request. From a client 30 ms away those are 0.11 and 0.32 s.

### A rolling window, and small steps

In a rolling window on 14 nodes of version 0.2 (`sealing.py rolling`) a live byte took 1.66 on average and 1.89 at most, with about 6% not yet sealed.
Small steps are saved 1.7 to 2.6 times as fast as by FDB and GribJump
(`cubelake bench ingest`, with one copy; target 2).

### Statistics

By [these commands](../benchmarks/README.md#statistics), warm. First, the area mean of 128 fields at nside 1024 on one node, for a new shape each time.
The answer is 2.7 kB.

| Area | The wait, ms | The node's CPU, ms |
| --- | --- | --- |
| The Nile's size | 23 | 7 |
| Africa's size | 32 | 21 |
| The globe | 20 | 6 |

By extrapolation, the Nile over 80,000 true-size fields takes 0.8 s if they lie on 24 nodes, and **6.5 s** from one cold disk a site (target 5).

Then 30 years at 0.25° on three sites, beside peers on a rechunked Icechunk copy. Each had eight cores, and the target is ten times their speed.

| | Seconds | The peers | A tuned script | Between sites, for a result of |
| --- | --- | --- | --- | --- |
| Monthly rain in 300 sub-basins | 0.11 | exactextract, xagg: 1.3 | 0.58 | 585 kB, 864 kB |
| Tropical nights in 200 cities | **0.09** | xclim: 0.63 | 0.39 | 51 kB, 48 kB |

The rain agrees to 0.013 mm, and the nights exactly. Beside such statistics without pause, other analysts' p99 was 0.14, 0.22 and 0.60 s in one run.
A reduction takes a second round trip between sites the first time that a gateway meets its keys.

### Other requests and interfaces

One site of four nodes held 100,800 hourly fields of 5 kB in memory. The machine was busy, so these are rough.
`python -m benchmarks.everything [--unsealed]` times such cases.

| Milliseconds, through Python unless stated | Sealed | Not yet sealed |
| --- | --- | --- |
| A point: one field; all of them | 4; 13 | 5; 106 |
| A box of 64 cells; its `area-max` | 45; 60 | 141; 135 |
| A point in 1,009 forecast runs | 16 | 58 |
| A point in 2,000 fields of complex packing | 4 | 40 |
| The point series by HTTP, as CSV; as NetCDF | 96; 50 | 203; 158 |
| By EDR; by Polytope; from the shell | 51; 119; 430 | 180; 212; 556 |
| Downloading one field of 280 kB; 1,000 of them | 63; 1,900 | 7; 1,000 |
| Catching up with all steps as a subscriber | 4,300 | 4,400 |

A point through the [lazy view](../docs/xarray.md#a-lazy-view) takes 1.3 times as long as `extract`, or **2.4** times through Dask's `compute` (target 2),
by `benchmarks/analysts_tools.py`.

## Version 0.3

These were that release's performance page. Unless stated, they are medians of three runs on an idle 32-vCPU AMD EPYC VM (Zen 3), and **bold** misses a target.

### The mix at true size

```sh
cubelake up lake --detach --nodes 4 --tls --catalog etcd && cubelake bench load lake --nside 32
cubelake bench mix lake --rate 200000 --seconds 15 --ingest 40
```

Reads are cold, each request has new dates, and one simulation is still running. [The journal](final-timings.md#the-third-release) has each run.

| | Reached | Version 0.2 | Target |
| --- | --- | --- | --- |
| The lake's CPU for a request, ingest and upkeep included | **136 ms**: gateways 51, nodes 76, etcd 9 | 416, overloaded | 30 |
| Of which ingest, upkeep and heartbeats (1.9 cores, [timed earlier](planning.md)) | 35 ms | | |
| A point's p50 and p99 | 0.04 and 0.14 s | 11 and 16 | p99 0.25 |
| The highest rate on four cores with p99 within 1, 2 and 10 s, one earlier run | 100,000 an hour | Under 50,000 | |

### Cold reads at true size

```sh
cubelake up lake --detach --nodes 6 --gateways 1
cubelake bench load lake --packing smooth-16        # or another packing, and --order rows
cubelake bench once lake --runs 25 --running 0      # and --running 2
python benchmarks/every_nth.py lake
```

A request has about 86,000 fields. Each row is one run on a VM of eight Zen 5 cores with a flash disk.
Rows with a star were measured with `--series 4` on a busy machine, and doubled. Those with a dagger are from before the nodes' [latest changes](cold-calls.md).

| Disk reads; MB | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| Target, to which running series may add 500 reads | 100; 7 | 400; 55 | 1,000; 280 |
| Smooth 16-bit fields of 61 MB, nested, the worse of two runs | 96; 3.9 | 363; 30 | 943; 149 |
| With all eight series running | 380; 8.1 | 826; 41 | **1,435**; 170 |
| The same fields, where runs end in four or five steps* | **102**; 4.0 | 332; 32 | **1,058**; 151 |
| Noisy fields of 100 MB* | **102**; 6.2 | 396; 53 | 852; 268 |
| The same on a grid in rows* | 96; 5.8 | 246; 51 | 584; 250 |
| Smooth 24-bit fields*† | 100; 6.2 | **416**; 54 | 864; 278 |
| The default mix, with 24 bits, rain and a bitmap* | 97; 4.8 | 332; 37 | 852; 170 |
| A daily series out of hourly output, smooth, scaled from 3,650 fields† | 2,300; 93 | 9,000; 700 | 22,500; 3,900 |
| Version 0.2's records, noisy | **333; 92** | **723; 250** | **1,060; 530** |

A point reads one chunk from each of 96 deep stripes. The rest are for a chunk at a shard's edge, and for steps that were sealed in a volume of fewer than eight.

| Nodes' CPU ms for the smooth 16-bit fields: without calls; with them | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| Target | 10 | 35 | 150 |
| The worse of two runs | 9.7; 20 | **54**; 98 | **231**; 476 |
| With AVX2 alone | **14**; 28 | **75**; 124 | **308**; 551 |
| With all eight series running | 35; 66 | 118; 257 | 288; 648 |
| A daily series out of hourly output, scaled† | 330 | 940 | 4,600 |

The median waits were at most 13, 41 and 185 ms. The clients and gateways shared the VM's cores, and the same work varies by half.
On the small grid a basin also spans several shards, which multiplies its calls. The kernel alone takes 4, 26 and 126 ms, and [the journal](cold-calls.md) has the rest.

### Beside other stores

```sh
cubelake up lake --detach --nodes 6 --gateways 1 && cubelake bench load lake --nside 32 --keep gribs --packing smooth-16
cubelake bench once lake --cache warm --cache cold --runs 9 --running 0 --class point --class full
python benchmarks/peers/array_peers.py load gribs stores --peers icechunk omfiles omfiles-by-cell     # and then `time`
```

These are the same fields on one idle 32-vCPU VM with a flash disk, as medians of three alternating runs. The lake has cubes in the true-size layout, at three sites, and its
requests have 2% fewer fields. The others run in the reader's own process, with their files open. The targets are a point as fast as omfiles, and a full basin twice as fast.

| Milliseconds | Point, warm | Cold | Full basin, warm | Cold |
| --- | --- | --- | --- | --- |
| cubelake | **21** | 23 | **162** | 163 |
| omfiles | 5.4 | 499 | 189 | 638 |
| omfiles by cell, which cannot be appended to | 5.3 | 40 | 157 | 266 |
| Icechunk | 362 | 403 | 2,430 | 2,350 |
| FDB and GribJump, in one separate run on four cores of a busy machine | 12,100 | 13,700 | 14,500 | 17,300 |

That table is from before the nodes' [latest changes](cold-calls.md). With them, on eight Zen 5 cores, warm and in three alternating runs, a point took **12 to 15 ms** beside omfiles' 5.7 to 6.6.
A full basin took **216 to 255 ms** beside its 303 to 428.

### Whole fields and maps

`benchmarks/whole_fields.py`, cold, from stripes of 1,024 steps beside those of version 0.2. The target is three times its wait, and no more than its wait for consecutive fields.
[The journal](layers.md) has the method, and why flash misses.

| Seconds: version 0.2; now | One field | Europe | 16 fields |
| --- | --- | --- | --- |
| One node at nside 512, on a model of a hard disk | 14; 31 | 1.4; 2.6 | 110; 49 |
| The same on flash | 0.12; **1.1** | 0.03; 0.08 | 0.70; **1.9** |
| 14 nodes at nside 1024, all on one flash disk | 0.36; **3.5** | 0.08; 0.23 | 1.2; **5.8** |

### Copies between sites

Over real TCP with 60 ms and 0.1% loss, three runs each. The target is half of plain TCP's rate, of which one connection gets 30 MB/s. [The journal](copy.md#measured) has the method.

| MB/s | Plain TCP, 8 connections | Copy, unsealed | Copy, sealed |
| --- | --- | --- | --- |
| 1 Gb/s, fields of 99 MB | 106 to 114 | 75 to 81 | 74 to 77 |
| 10 Gb/s, fields of 15 MB | 189 to 220 | 160 to 232 | 110 to 155 |
| 10 Gb/s, only eight fields of 99 MB | 182 to 207 | 126 to 135 | **51 to 72** |

### How true the layout is

`benchmarks/stand_in.sh` sends 40 cold requests of each class to 48 real 100 MB fields, and to the benchmark's small ones. In nested order at 16 and 24 bits,
and in rows, the bytes read agree within 5% and the disk reads within 10%. [The journal](true-size-benchmark.md#how-true-it-is) has the figures, and what the small fields do not show.

### Disk

`python benchmarks/sealed_form.py size [--true-size] FILE:PARAM...` seals 1,024 steps of real fields, and counts all 13 shards of 10+3 with their block sums, notes, heads and checksums.
A field of which there is only one step is turned to a random longitude at each step, so time predicts nothing. Other packings are first turned into CCSDS. The target is 1.3 over all.

Over [these real series](cubes.md#disk-for-each-real-field), a byte of CCSDS takes 1.07 bytes of disk, where version 0.2 took 1.41. The worst, cloud cover, takes 1.31.
As 4+2 that is 1.23, and as 1+2 it is 2.46. `benchmarks/sealing.py disk` counts every file of a running site instead.
[Capacity](earlier-capacity.md#one-variable-at-its-real-size) has the cost of saving and sealing.

### Beside the worst requests

`benchmarks/neighbours.py` times 400 points over three sites, 60 ms apart, on eight busy cores. One analyst keeps eight requests
near the [limits](../docs/limits.md#sizes-of-work) in flight. These are single runs. The target is twice the p99 alone, and 2 GB.

| Beside | A point's p99, ms | The gateway, GB | With its child processes |
| --- | --- | --- | --- |
| Nothing | 74-143 | 0.10 | 0.35 |
| Any of [eleven kinds](sizes-of-work.md) of grid, area, outline and list | 89-144 | 0.86 at most | 1.7 at most, but **2.35** for a tangled outline that is then refused |
| Fractions of 99,000 regions | 136-146 | 0.93 at most | 1.9 and **2.02**, in two runs |
| 2,000 subscribers to one simulation, once they have arrived, in three runs of 45 s | 113-116 | 0.16 | 0.42 |

### A portfolio

`python -m benchmarks.portfolio FOLDER` asks for 50,000 random points in one daily series of 30 years. It is at nside 64, sealed and in memory, on one site of three nodes over loopback.
Each time includes reading the portfolio, and the last point's values are checked. The machine was busy, so the range of three runs follows each median.

| Seconds | Yearly maxima: 1.5 million values | Every day: 548 million values, or 4.4 GB |
| --- | --- | --- |
| Python, from a list | 0.9 (0.9 to 1.6) | 5.2 (4.5 to 7.9) |
| From a DataFrame; CSV; Parquet | 1.8; 2.0; 2.2 (1.6 to 2.5) | |
| From Excel | 5.1 (5.0 to 5.7) | |
| With `nearest: valid`, where [no point has to move](portfolios.md) | 1.7 (1.5 to 1.8) | |
| The lazy view, which reads every day for `resample` | 9.4 (8.7 to 10.1) | 6.2 (5.0 to 10.1), and up to 19 in other runs |
| The shell, to CSV; Parquet | 4.2; 4.3 (4.1 to 4.4) | |
| The shell, to NetCDF | 5.3 (5.1 to 5.4) | 30 (14 to 37) |
| HTTP, as CSV | 5.0 (4.4 to 7.4) | Refused: [over 268 million values](../docs/http-api.md#formats) |
| HTTP, as NetCDF | 2.2 (2.1 to 4.4) | Likewise |
