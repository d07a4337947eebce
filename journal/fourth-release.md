# Checking and timing version 0.4

## The problem

Mirrors, maintenance, new heartbeats and a new read path had landed since the upgrade was last tried. Most figures in the manual were still those of 238e1e2e, which is version 0.3.

## Installs and upgrades

| Tried at 8021997c | Result |
| --- | --- |
| The README's command in a fresh clone, on Python 3.11. A little later also on 3.14 and 3.15 | The demo passed |
| `scripts/check-installs`: both wheels, a git URL, no compiler, and the lowest versions | Passed |
| `checks.upgrade` from format 4: shuffled, nodes first, and gateways first with etcd | No call failed. The longest took 30, 28 and 100 s, which we take for the changes that wait for the upgrade |
| `checks.upgrade` from formats 1, 2 and 3 | The lakes were whole |
| The five examples of 0.3, with its own client | Passed |
| 108 requests by both clients, over places, interpolations and statistics | **The old client could not read a statistic with `linear`** |

[Sites now interpolate](maps.md) before a statistic, and say so in a frame that the old client refuses. Its error said to upgrade, but such programs had followed the released manual.
The gateway still had the old way, for finer grids and running totals. So a client now says in a header that it reads the new one, and others get the old (e3ff2559).
The 26 of those requests that the old client can have answered then gave the same bits in both.

## Method

Unless stated, runs were on a 32-vCPU AMD EPYC VM (family 25) that ran nothing else. [Performance](../docs/performance.md) has the commands. Each cell has the runs in order.

## Beside 238e1e2e

Commit 627fc012 alternated with it three times. One `read_cpu.py` and its client drove both lakes, and each version ran its own `bench once`. No answer was wrong, and the host held no run back.

| ms | 238e1e2e | 627fc012 | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| CPU of reading: a point | 48.6, 52.8, 51.8 | 41.1, 37.1, 43.6 | **0.79** | 0.33 |
| A small basin | 296, 242, 268 | 219, 218, 243 | **0.82** | 0.67 |
| A full basin, of only three a run | 1,360, 1,300, 1,360 | 1,182, 1,260, 1,280 | **0.93** | 0.67 |
| The mix, with half of its plans and a third of its verdicts prepared | 67.6, 66.3, 71.8 | 47.1, 47.1, 52.6 | **0.70** | 0.5 |
| Its ingest and upkeep, apart | 17.2, 16.0, 19.6 | 14.8, 18.1, 17.3 | 1.01 | |
| Its total | 84.7, 82.3, 91.4 | 61.9, 65.2, 69.9 | 0.77 | |
| The median wait in those runs: a point | 22.2, 22.0, 23.9 | 19.2, 17.8, 21.1 | 0.86 | |
| A small basin | 101, 93, 98 | 81, 89, 85 | 0.87 | |
| A full basin | 463, 411, 430 | 355, 470, 408 | 0.95 | |
| The wait for a single request, with no simulation running: a point | 19.2, 24.3, 20.8 | 19.2, 18.1, 20.0 | 0.92 | |
| A small basin | 90, 87, 88 | 84, 93, 88 | 1.00 | |
| A full basin | 389, 407, 391 | 430, 398, 432 | **1.10** | |

**Every aim for CPU is missed.** Without a long link, single requests are no faster, and a full basin was slower in two runs of three. We did not find out why.
A point [had taken 0.70](cost-of-a-point.md#beside-238e1e2e) at b4f88464. Since then [a node's loop waits for no disk](a-loop-that-never-waits.md), which may cost the difference, but the two were not alternated.
Requests that never repeat a selection were not timed again.

## Beside 238e1e2e again

Commit f90c12e1 alternated with it three times by the same method, after [more work on reading](reading-in-gateways.md). Each lake was loaded once, and started anew for each run.
No answer was wrong, and the host kept the vCPUs waiting for 2.4 s a run at most. The manual has these figures.

| ms | 238e1e2e | f90c12e1 | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| CPU of reading: a point | 45.7, 50.7, 62.5 | 37.7, 35.6, 40.7 | **0.74** | 0.33 |
| A small basin | 255, 257, 265 | 200, 195, 213 | **0.78** | 0.67 |
| A full basin, of only three a run | 1,292, 1,272, 1,378 | 1,053, 1,043, 1,247 | **0.81** | 0.67 |
| The mix, with half of its plans and 38% of its verdicts prepared | 58.8, 60.7, 69.8 | 48.0, 48.7, 54.7 | **0.80** | 0.5 |
| Ingest and upkeep, apart: a point | 14.5, 15.4, 17.2 | 17.6, 19.9, 18.1 | **1.18** | |
| A small basin | 71, 69, 72 | 77, 83, 89 | **1.18** | |
| A full basin | 401, 363, 424 | 421, 385, 467 | **1.05** | |
| The mix | 14.9, 18.4, 16.7 | 19.1, 16.8, 22.9 | **1.14** | |
| The mix's total | 73.8, 79.1, 86.4 | 67.1, 65.5, 77.6 | 0.85 | |
| The median wait in those runs: a point | 21.5, 22.0, 28.2 | 18.9, 20.7, 21.3 | 0.94 | |
| A small basin | 94, 89, 94 | 78, 83, 83 | 0.88 | |
| A full basin | 411, 390, 450 | 395, 364, 434 | 0.96 | |
| The wait for a single request, with no simulation running: a point | 20.2, 19.3, 21.5 | 17.1, 21.4, 20.0 | 0.99 | |
| A small basin | 90, 82, 98 | 83, 87, 87 | 0.97 | |
| A full basin | 391, 401, 433 | 396, 328, 377 | 0.94 | |

**Every aim for CPU is still missed,** and the mix's ratio is worse than the 0.70 above. **Ingest and upkeep cost more** in eleven pairs of twelve. We did not find out why.
A single full basin is no longer slower. But the two versions' ranges overlap for all three single requests, so those show no gain.

A cold point made 100, 101 and 101 disk reads, where the aim is 100. A small basin made 342, 291 and 403, where it is 400, and a full one 772, 844 and 898.
The trials over real TCP were not repeated at this commit.

## Over real TCP

Commit 6dd13115, two small changes before 627fc012. The host kept the vCPUs waiting for 2,456 s in all during the first run, which includes loading the lake, and then for 25 and 48.

| | Requests | p50, ms | p99 in ms, or the number refused |
| --- | --- | --- | --- |
| 50,000 an hour for 45 s: points | 592, 575, 598 | 99, 86, 85 | **210**, 124, 144 |
| Small basins | 65, 43, 51 | 213, 192, 193 | 342, 231, 273 |
| Full basins | 10, 8, 8 | 599, 464, 499 | 678, 635, 546 |
| 500,000 an hour for 30 s: points | 3,737, 3,812, 3,578 | 243, 484, 389 | **130, 477 and 372 refused** |
| Small basins | 353, 361, 354 | 863, 5,120, 4,160 | **36, 134 and 78 refused** |
| Full basins | 49, 51, 42 | 3,960, 10,780, 6,040 | **6, 16 and 5 refused** |

At the higher rate the servers used only about 13 of the 32 vCPUs, and ingest fell 8 to 19 s behind. By arithmetic, the requests ask 1.5 GB/s of the one disk that all nodes and etcd share.
So we suspected that disk, and ran 20 s with `--cache warm`. Nothing was refused then, but the p99s of 403, 850 and 2,540 ms still miss the table. The disk's own rate was not measured.

### Earlier that day

Commit 0753f817, with `LEAD=32`. In the first run the host kept the vCPUs waiting for 44 s in all, and then for 8 and 3.

| 50,000 an hour for 50 s | Requests | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Points | 624, 628, 633 | 88, 91, 87 | 131, **164**, 143 |
| Small basins | 56, 54, 61 | 193, 205, 197 | 348, 282, 373 |
| Full basins | 6, 6, 8 | 503, 518, 488 | 541, 647, 625 |

At 500,000 an hour for 30 s, the first run **refused 996 of 3,894 points, 107 of 356 small basins and 13 of 51 full ones**. Ingest fell 17 s behind.
Gateways took 43 ms for each request that was sent, nodes 53 and etcd 5. In the other two runs a generator was not ready in time, so they gave no figures.

## Beside other stores

Commit 8310ac74, in turn with the peers. Each figure is the median of nine requests to the lake, or three to a peer.

| ms | Point, cold | Point, warm | Full basin, cold | Full basin, warm |
| --- | --- | --- | --- | --- |
| cubelake | 15.0, 12.3, 13.9 | 13.0, 11.8, 13.5 | 139, 150, 139 | 143, 142, 141 |
| omfiles | 527, 530, 519 | 6.2, 6.2, 6.0 | 672, 805, 719 | 197, 204, 187 |
| omfiles by cell | 34, 46, 34 | 5.3, 5.4, 5.1 | 288, 350, 244 | 154, 171, 149 |
| Icechunk | 437, 471, 381 | 396, 436, 409 | 2,848, 2,775, 2,617 | 2,861, 3,207, 2,598 |

Both cold aims are met. **Both warm ones are missed:** a point takes 2.1 times omfiles' time, where 2 is allowed, and a full basin is 1.4 times as fast, and not twice.
A cold point made 104, 98 and 99 disk reads, a small basin 380, 355 and 306, and a full one 1,017, 879 and 1,014. FDB and GribJump were not timed again.

## Each interface, and maps

Commit 617777de, on a shared machine with a load of 50 to 79. Each cell is the least, median and most of three requests.

| Seconds | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| Python | 0.013, 0.014, 0.029 | 0.027, 0.039, 0.061 | 0.12, 0.15, 0.17 |
| The lazy view, opened anew for a basin | 0.044, 0.046, 0.048 | 0.19, 0.20, 0.21 | 0.34, 0.35, 0.36 |
| EDR, NetCDF | 0.058, 0.066, 0.072 | 0.26, 0.35, 2.1 | 1.4, 1.4, 1.5 |
| EDR, CoverageJSON | 0.025, 0.025, 0.029 | 0.87, 1.1, 1.2 | Not run |
| The shell, NetCDF | 1.3, 1.3, 1.4 | 1.2, 1.3, 1.4 | 1.9, 2.1, 2.4 |
| The shell, CSV | 0.47, 0.51, 0.61 | 4.0, 4.3, 4.5 | Not run |
| Polytope | 0.072, 0.082, 0.082 | 8.3, 11.3, 12.0 | Not run |

**The worst gap, Polytope's basin, is not mended.** In one profile `retrieve` took 6.2 s, of which polytope-client spent 4.0 on parsing the answer before it saved it. The caller's own parsing took another 3.7.
That client skips its parsing only for GRIB's content type, which would be a false label. The dialect also repeats every cell's coordinates at each step.

**The shell's point to NetCDF came next.** xarray loads `dask.array` to write any file, and with it SciPy, and Numba if that is installed. No command uses Dask, so the commands now hide it (038f1aa1).
In five alternating runs with all those installed, one series took 1.97, 1.76, 2.15, 1.68 and 1.81 s before, and 0.93, 1.19, 1.12, 1.06 and 1.12 after.

The three rounds of `benchmarks/maps.py` took 3.6, 2.1 and 2.2 s for linear 1°, and 3.3, 2.7 and 3.0 for its box means. Those of 5° took 1.3 to 1.6, HN32 1.1, and zonal means 0.6 to 1.3.

## NetCDF and Zarr

The same runs timed `benchmarks.netcdf --series 2`. Each was stopped after its first point, since `open_mfdataset` takes so long.

| | NetCDF | GRIB |
| --- | --- | --- |
| Ingest, MB of files a second | 19.4, 16.6, 17.1 | 28.0, 24.1, 26.5 |
| A cold point, ms | 10, 10, 12 | 12, 13, 12 |
| The same by `open_mfdataset`, s | 26.9, 29.8, 27.4 | |

Once each on a busy machine, 35 MB of files took 3.9 s and 344 MiB, and 353 MB took 18.4 s and **601 MiB**. So at these sizes memory still grows with the input.
Nineteen of the twenty real samples gave xarray's values and times, both by `cubelake verify` and after sealing. The other has no grid, and is refused.

**Where the sealed bytes go.** Each sample was sealed on one node, and zlib at level 4 compressed each shuffled field. Two single fields are left out, since their shards also held large grid files.

| Float32 samples | Fields | Sealed, MB | Of which the fields' digests | zlib, MB |
| --- | --- | --- | --- | --- |
| Six with 2 to 6 cells a field | 82,074 | 2.61 | 1.31 | 1.77 |
| The other nine | 7,865 | 2.53 | 0.13 | 2.51 |

The 16-byte digests are more than the whole gap. They prove a field's bytes and tell a replay from a conflict, so they stay. On a real grid they do not count.

Integers with a scale cost far more, since they are stored as the floats that xarray decodes. ERA5-Land's 96 kB sealed to 337, and MUR's 486 kB to 4,030.
Storing the integers would need xarray's arithmetic in the kernel and in the tiles. That was not built.
