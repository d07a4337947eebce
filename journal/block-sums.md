# Block sums

## The problem

An area's mean decoded every cell: 28 s for the globe over 128 fields at nside 1024. Stored sums
make the cost follow the outline, but the result must keep the bits of `fsum(v * w) / fsum(w)`, in
which each value and each product is rounded.

## What to store

| Option | Bytes | Serves | Why, or why not |
| --- | --- | --- | --- |
| The exact sum of the rounded products | 16 a block, so blocks of 256 | Every field | Twice the edge cells, and whoever builds it needs the grid's weights |
| Integer sums, with a definition that leaves products unrounded | As below | Fields with no decimal scale | It changes the last bit of results that users already have |
| Running sums from the field's start | 8 a block | As below | Two reads a run, but 8.6% of the bytes |
| **Integer sums, used where nothing can be rounded** | 3.0% of the series copy | See below | The definition stays |

A weight has 24 bits. If a field has no decimal scale, and its values span at most 29 bits above
the lowest that its reference or its unit has, no value or product is rounded. Then the sum of the
integers gives the very same bits. That holds for ECMWF's temperatures, pressures and winds, and
for rain with a reference of 0. It fails for decimal scales, as in NCEP's output, and for a tiny
reference such as humidity's. Those fields are read cell by cell, as before.

Blocks have 64 and 4,096 cells. The larger cost next to nothing, and without them the globe would
still take a number for every 64 cells. The sums are coded as further cells of the field, so they
shrink with it, and have the same checksums and the same reader.

## Who decides

Only the node knows whether a field has usable sums. If it fell back by itself, a slice planned for
10 ms could take a minute, and pass `most_values` unseen. So it hands those rows back, and the
gateway slices them again by the full cost and counts them against the limit.

## From integers to sums

At first the edge cells went the way of any read: packed into a tile, unpacked to float64, and summed
row by row. The blocks went the same way, and then through NumPy. For the Nile over 128 fields, one
core took 11.5 ms: 3.9 to cut and pack, 1.6 to unpack, 1.6 to sum, and 4.4 in Python.

The limit is about 25 µs a field, or 3.2 ms: 34 kB to copy and check, and 25,000 cells to decode,
since a piece of 128 is decoded from its start.

| Way | Nile, ms | 300 sub-basins, 913 fields, ms | |
| --- | --- | --- | --- |
| Through a tile | 11.5 | 21.5 | Regions of 20 cells hardly fill a vector |
| Fuse unpacking and summing | | | Not built: it keeps the packing and the short rows |
| Add the integers, and multiply once | | | Not built: exact only for some fields, so a second path |
| **Sum across rows, as the decoder gives them** | 5.5 | 14.4 | Any field, and any region's size |

The decoder already yields one cell of many rows, so each lane of a vector is a field, with its own
scaling. The bound that exact addition needs comes from a field's bits, before any value is seen. A
row that two terms cannot hold is marked, and goes the old way. Blocks are the same call on another
plane. For 1,001 cells at nside 32 the nodes' CPU fell from 0.58 s to 0.29.

Asking for block sums only where the stage wants plain sums mended a fault that no test had: the
mean of a direction took its sines from the edge cells alone.

For other statistics the kernel now writes float64 at once. The first draft stored them one by one
and was slower than the tile (13.4 ms against 9.3 for a monthly mean). Squares of four, used where
they lie, take 10.2 there, 7.6 against 8.9 for a maximum, and 19.5 against 24.3 for 200 cities.
Those runs were on a busy machine, and differ by a fifth among themselves.

## Measured

Nside 1024 on one node of an idle 32-core VM, the first release beside sealed fields, a new shape each
time, every answer checked. Medians of 3 to 9. The Nile-sized outline has 19,000 vertices.

| 128 fields | Seconds | Node's CPU, ms | All CPU, ms | To the client, kB |
| --- | --- | --- | --- | --- |
| Nile-sized | 0.122 → 0.023 | 86 → 7.3 | 137 → 25 | 2,406 → 2.7 |
| Africa-sized | 0.81 → 0.032 | 1,447 → 21 | 1,802 → 39 | 24,215 → 2.7 |
| Globe (the release: one earlier run) | 30.1 → 0.020 | 41,251 → 6.0 | 70,424 → 21 | 402,665 → 2.7 |

| 512 fields | Seconds | Node's CPU, ms | All CPU for a further field, ms |
| --- | --- | --- | --- |
| The real Nile | 0.19 → 0.049 | 368 → 41 | 0.72 → 0.086 |
| Africa-sized | 2.09 → 0.075 | 5,612 → 89 | 11.4 → 0.165 |

With block sums alone the 128 fields took 0.050, 0.060 and 0.031 s.

The aims were a tenth of the CPU a field for the Nile, and a hundredth of the time for a continent or
the globe. The globe meets its aim. The Nile's node takes a ninth to a twelfth, and all processes
together a fifth or a sixth. The continent is 26 to 28 times faster, for a 63rd to a 70th of the node's CPU.

- About 17 ms of CPU does not depend on the fields. Over half is the vertices: written as JSON, parsed,
  freed, and crossed with the grid's rows. A hundredth of the continent's time is 8 ms.
- The continent reads 95 kB a field, and nothing in its profile passes an eighth: the copy from the
  page cache, decoding, summing and Python are about level. Smaller pieces would help, and cost disk.
- A later profile found nothing more to take. The kernel is most of the node's time for the continent,
  and no line of the gateway's Python passes 0.7 ms.
- The request itself is the polygon, 0.4 to 0.7 MB of JSON for the Nile. The kB above are the answer.

**Extrapolated.** The real Nile on 64 true-size fields (nside 2048, 22 bits, 302,800 cells) took
0.32 ms of CPU and 245 kB for each further field, warm, on a busy machine. The earlier guess was
105 kB; the likely cause is that a sheet so large has pieces of 512 cells. For 80,000 fields that is
26 s of CPU and 20 GB.

| On 100 nodes, the series lie on | CPU, 4 threads each | Cold, at 1 GB/s a disk |
| --- | --- | --- |
| 24 nodes: each of eight series apart, at three sites | 0.3 s | 0.8 s |
| 3 nodes: one a site | 2.1 s | 6.5 s |

The goal of 5 s holds unless a site has all the series on one cold disk of less than 1.3 GB/s.
