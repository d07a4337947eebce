# A benchmark that costs what the real archive would

## The problem

Every headline figure of version 0.2 came from fields of 20 kB that lay in memory, asked for with the same dates each
time. A study of the sealed form at true size showed how far that was from the mission: a point read 4.8 MB in the
benchmark, and would read 93 MB in 253 disk reads from 100 MB fields, or 180 MB in 4,077 reads with 256 variables a step.
The real thing cannot be loaded for each trial, since one request covers 8.8 TB.

## Options

| Option | What it shows | Why not, or not alone |
| --- | --- | --- |
| Real fields, few steps | The truth for 48 steps of one series. Loading them takes four minutes | A request of 48 fields says nothing of planning, calls or waits |
| Seal a window of a true-size sheet, in one process | Reads and bytes within 3% | No cluster, so no waits |
| **Small grids, cut as large ones would be** | A whole request of 87,656 fields on a running cluster | It needs a setting in the product, and a check against the first option |

What a request reads depends on how many cells a piece has and how many steps a stripe has, and not on how many cells lie
elsewhere on the grid. `volume_bytes` and `lane_step_bytes` were settings already. `piece_scale` is the third.

A wrong first step: I scaled the bands too. One band then held the whole small sheet, so a stripe of several sheets would have been
divided between nodes by sheet, and not by region. A scaled sheet now keeps at least 16 bands.

## Rows

A ring grid at nside 64 has rings of 256 cells, so one piece of 512 holds two whole rings, and a basin would look cheap. What
makes rows dear is that each row of a basin lies in another piece. So the stand-in is a strip of 45 rows of 1,092 cells.

## Texture

The old fields were smooth patterns plus white noise. A coder that predicts from neighbours behaves quite differently on those. The
project ships no real fields, so I measured four and tuned a random surface to them. Figures are the bits that a Rice code needs for
differences between cells so far apart along a row, and for what a plane through three neighbours leaves, at 16 bits.

| Field | 1 apart | 2 | 4 | 16 | Plane | Spread between blocks | Zeros |
| --- | --- | --- | --- | --- | --- | --- | --- |
| DMI's 2 m temperature, 5 km | 9.9 | 10.7 | 11.4 | 12.6 | 9.0 | 1.6 | |
| ECMWF's temperature, N512 | 8.4 | 9.2 | 9.9 | 11.0 | 7.8 | 1.4 | |
| **Ours, smooth** | 9.0 | 9.8 | 10.6 | 11.9 | 8.1 | 1.5 | |
| COSMO's rain | 4.2 | 4.5 | 4.8 | 5.4 | 3.9 | 3.6 | 69% |
| ECMWF's rain, 0.25° | 5.7 | 6.1 | 6.3 | 6.9 | 6.2 | 3.4 | 46% |
| **Ours, rain** | 6.8 | 7.4 | 8.0 | 9.3 | 6.3 | 3.7 | 49% |

Amplitudes that fall with the wavenumber to the power 1.6, undamped, left a plane only 0.3 bits to gain. The power 2 with strong
damping let it gain 1.5, which would flatter any such coder. Our rain is more predictable by a plane than ECMWF's, so sizes must
be judged on real fields, and not here. Days are unrelated windows of the surface, so nothing is gained in time, where real
daily fields give about 3%.

At true size the smooth fields would take 61 MB at 16 bits and 112 MB at 24, and the rain 40 MB. Only noise makes 16 bits take 100 MB,
which `--packing noisy-16` adds.

## Checking answers with new dates

The old check compared one 64-bit sum for each series and cell, over all days. It cannot check a request that starts on another
day, or steps that are written during the run. Prefix sums for 128 starting days would have taken 400 MB, and still not covered
the new steps. Instead each value is now a formula of series, day and cell, with scales chosen so that packing loses nothing. The
loader has ecCodes decode every message, and stops unless that gives the formula's bits. Generators then need a description of a
few hundred bytes. The price is more client CPU for the check of a basin, which runs after the clock has stopped.

## Counting reads

`/proc/PID/io` has bytes but no operations, and `/proc/diskstats` counts every process of the machine. So the benchmark empties the
page cache, sends one request, and counts the runs of cached pages. That needs nothing from the lake, so it measures any version.
It would miss reads that bypass the cache, which is why the mix also reports the bytes from `/proc`.

## How true it is

`benchmarks/stand_in.sh`, with the release's sealed form: 48 steps of one series, and the mean of 40 cold requests, each of about 42 fields.
The places differ between the two grids, so the basins' reads also differ by chance.

| Disk reads; kB | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Nested, noisy 16 bits, real 101 MB fields | 1; 54.3 | 2; 120 | 4; 330 |
| The stand-in | 1; 54.0 | 2; 116 | 3; 315 |
| Nested, smooth 24 bits, real 110 MB fields | 1.00; 58.7 | 1.70; 131 | 3.62; 358 |
| The stand-in | 1.00; 59.3 | 1.68; 128 | 3.27; 345 |
| Rows, noisy 16 bits, real 101 MB fields | 1.00; 53.9 | 13.28; 733 | 38.40; 2,200 |
| The stand-in | 1.00; 54.0 | 13.35; 733 | 38.52; 2,200 |

The first pair was printed without decimals. Bytes agree within 5%, and reads within 10%.

Where it is not true:

- Fields that are not yet sealed lie side by side on a small grid, so a basin's reads of them run together. At true size each such
  field takes reads of its own.
- A shard is a tenth of a small grid, so a basin spans several shards far more often than it would. That costs calls, and errs on the slow side.
- The tables of a small sheet are a thousandth of a real one's, and small grids have no block sums.
- Writing 256 variables for 30 years would take 540 GB, so the default writes only those that are asked for. That flatters
  any version whose stripes depend on the number of variables, as the release's do.

## The release in this layout

Commit 5957533 with only `piece_scale` added, on three sites of six nodes, noisy 16-bit fields, and 15 cold requests each. The machine was
busy, so waits are left to the alternating runs in [Performance](../docs/performance.md). Figures are scaled to 87,656 fields.

| Disk reads; MB | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Nested, 30 years | 353; 94 | 803; 258 | 1,077; 539 |
| The same, with both simulations running | 3,165; 109 | 2,279; 293 | 1,661; 578 |
| Rows, from 6 years | 412; 95 | 5,176; 1,329 | 14,050; 3,789 |
| Nested with 256 variables, from 352 days | 5,695; 123 | 14,122; 320 | 28,377; 682 |

Bytes match the study's (93, 216 and 573 MB nested). There are more reads than its 253, probably because the loader sends a year a call, and the
release closes a volume early whenever its writer pauses.
