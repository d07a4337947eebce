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

## Measured

128 fields at nside 1024 on one node of an idle 32-core VM, the first release beside sealed fields.
Each figure is the middle of two or three medians; the release's globe is one run.

| Area | Seconds | Node's CPU, ms | All CPU, ms | To the client, kB |
| --- | --- | --- | --- | --- |
| Nile | 0.118 → 0.050 | 80 → 22 | 133 → 52 | 2,425 → 2.7 |
| Africa-sized | 0.79 → 0.060 | 1,502 → 64 | 1,867 → 87 | 24,215 → 2.7 |
| Globe | 30.1 → 0.031 | 41,251 → 11 | 70,424 → 34 | 402,665 → 2.7 |

The aims were a tenth of the CPU for the Nile, and a hundredth of the time for a continent or the
globe. Only the globe meets its aim, and the estimate beforehand had said as much for the continent.

- The Nile's edge cells and blocks are 8,950 numbers of 75,700, so 8.5 times is the limit for
  blocks of 64. Sealed pieces are decoded from their start, which adds to the edge.
- About 30 ms does not depend on the fields: 13 to parse 19,000 vertices from JSON, 5 to select, and
  the rest in calls. A hundredth of the continent's time is 8 ms.
- Chunks of 2^18 to 2^20 values made no difference that the noise did not hide.

**Extrapolated, not measured:** at nside 2048 the outline doubles and a value has 22 bits, so a field
takes about 0.47 ms and 105 kB. For 80,000 fields that is 38 s of CPU and 8.4 GB. If a place's
series lie on 8 to 24 of the 100 nodes, with 4 threads each, it takes 0.4 to 1.2 s, and disks of
1 GB/s about as long. If they lie on one node a site, it takes 3.2 s of CPU and 2.8 s of disk,
which overlap only in part. The goal is 5 s.
