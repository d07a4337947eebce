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
