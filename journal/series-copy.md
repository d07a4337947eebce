# The form of the series copy

## The problem

Through the byte index, a point costs two reads a field. A series of 11,688 fields took 44 ms warm
and 1.9 s cold. No tuning of those reads helps a cold disk, so the values must lie in time order.

A node's column is already one variable in time order. So each node derives the copy from its own
volumes, and the catalog, repair and placement know nothing of it. The price is that every holder
of a volume builds and stores one.

## Three forms

All three share the files, checksums, scheduling and fallback. They differ in what a run of 256
steps holds. The two that lost are patches in `series-copy/`, against the commit that added them.

- **Interleaved.** The CCSDS pieces of 256 values, side by side in time. The node decodes them and
  packs a tile. The patch takes only 16-bit CCSDS without a bitmap.
- **Transposed.** 16 cells a run. Each cell's steps are a base and offsets of one width. The node
  unpacks, transposes and packs a tile. The patch leaves fields with bitmaps out.
- **Strips.** 16 cells a run, but each *step* is a base and offsets across the cells. A record
  depends on one field only, so bitmaps, constant fields and changes of packing need no special
  case. It is also the wire form: the node copies bytes, and the client does not transpose.

## On a cluster

`python journal/series-copy/compare.py FOLDER`: one site, two nodes, two copies, nside 64, alone on
a 32-vCPU AMD EPYC virtual machine. Each figure is the median of three runs, and each run's is the
median of 9 warm or 3 cold requests, from the client's call to its arrays. Cold means evicted from
the page cache; the host may still cache. Runs differ by up to a half on the short requests.

| Milliseconds, warm / cold | Fields | No copy | Interleaved | Transposed | Strips |
| --- | --- | --- | --- | --- | --- |
| Point | 11,688 | 44 / 1,873 | 14 / 18 | 6.1 / 8.6 | 6.7 / 8.3 |
| 125 cells | 11,688 | 64 / 2,675 | 30 / 50 | 20 / 20 | 16 / 18 |
| 1,000 cells | 11,688 | 63 / 1,145 | 51 / 65 | 59 / 51 | 42 / 54 |
| Profile: 10 levels, 120 steps | 1,200 | 8.3 / 215 | 5.8 / 8.1 | 6.4 / 6.3 | 4.6 / 8.6 |
| Ensemble: 50 members, 20 steps | 1,000 | 26 / 179 | 25 / 25 | 18 / 19 | 19 / 26 |
| Daily of hourly, point | 365 | 7.5 / 65 | 7.4 / 9.8 | 6.2 / 6.7 | 6.8 / 8.7 |
| Daily of hourly, 1,000 cells | 365 | 12 / 70 | 14 / 26 | 13 / 18 | 13 / 22 |
| Whole fields | 400 | 60 / 89 | 69 / 96 | 71 / 86 | 58 / 90 |

| | No copy | Interleaved | Transposed | Strips |
| --- | --- | --- | --- | --- |
| Ingest from one client, MB/s | 113 | 99 | 96 | 98 |
| Node CPU seconds a GB, with the build | 1.9 | 3.5 | 7.5 | 6.9 |
| Disk a byte of each copy | 1.04 | 2.06 | 2.32 | 2.11 |
| An emptied node has its fields, s | 14.8 | 14.1 | 14.2 | 14.4 |
| And its series copy, s | | 17.1 | 17.1 | 17.4 |

Whole fields always come from the messages, so that row shows the noise. The gateway and the client
take most of these waits. `python benchmarks/series_copy.py` shows the node alone, on a shared
machine of the same kind:

| A field | Interleaved | Transposed | Strips |
| --- | --- | --- | --- |
| Point: time, bytes read | 0.33 µs, 358 | 0.06 µs, 29 | 0.05 µs, 24 |
| 125 cells: time, tile bytes | 0.85 µs, 231 | 0.51 µs, 231 | 0.35 µs, 208 |
| 1,000 cells: time, tile bytes | 6.6 µs, 1,832 | 4.6 µs, 1,832 | 1.9 µs, 1,558 |

## Why strips

Strips and the transposed form tie on points, and the transposed form was a little ahead on the
small cold requests. Strips take 40% of the node time for a full basin, send 15% fewer bytes and
need 17% less disk for the copy. The interleaved form is the cheapest to build, and could in
principle stand as one of the three copies. But a point reads 15 times the bytes, and takes 6 times
the node time, and points are 90% of requests.

## Ideas that were only sized

Bits a value, counted with NumPy over 256 days of the four synthetic variables. Real output may be
more alike from step to step, which would favour the forms along time. That was not measured.

| Form | Bits |
| --- | --- |
| The CCSDS messages | 11.5 |
| Each cell along time | 15.3 |
| The same, without each field's drift in R | 14.9 |
| Strips of 8, 16 and 32 cells | 12.4, 12.1, 12.5 |
| Strips of 16, less each cell's mean over time | 12.8 |

Removing the drift was expected to rescue the transposed form. It saves 0.4 bits: a cell changes
more in a season than it differs from its neighbours. Long runs of single cells were not needed
either. A strip's 1,024 steps are one read of about 25 kB.

## What is left on the table

- A node emits a basin at about 0.8 GB/s, not at the speed of a memory copy. The time is spread
  over cutting edge strips, checksums and the read itself, with no one part above a third.
- A tile of 1,000 cells is 1.07 times the same share of the CCSDS messages. One of 125 cells is
  about 1.2 times, since more of its strips are cut. Both are under the 16 bits a value.
- At nside 2048 and 22 bits, a tile of 1,000 cells is 8% larger than the byte index's.
- A volume of 100 MB fields never fills a segment, so its tail is built two or more times.
