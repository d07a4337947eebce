# Cubes beside records, and deep stripes

## The problem

In the [true-size layout](true-size-benchmark.md) a cold point read 94 MB in 353 reads from the release, and 123 MB in 5,695 reads with 256
variables a step. A full basin on a grid in rows took 14,050 reads and 3.8 GB. There were three causes: a piece had 512 cells, a step's
variables shared 32 lanes, and a piece was a stretch of one row.

## What was built

Cubes are a second kind of sheet in the same container. A chunk was already a list of checksummed runs of rows, so a run of 32 rows that
holds one cube for each tile needed no change to shards, parity, repair, hedging or the fetching of ranges. I had expected to need a second
package with its own reader, and gave that up on reading how little the reader knows of records.

- Tiles come from the lengths of a grid's rows alone. A belt of four or eight rows is a consecutive range of the message, so sealing and
  restoring stream, and the gateway's routing by a cell's number still holds. A Z order over the whole grid would save a few reads and lose both.
- A piece is as many tiles as make a chunk of 32 to 64 kB, so tables do not grow 32-fold in a shallow stripe.
- Sealing encodes every message again with our own CCSDS encoder, and compares its digest. A column that fails stays as records.
- Each layer's cube lengths are kept in a note, so that [a merge](merging-by-copying.md) can lay out its result before reading a cube.

## Each change by itself

Three sites of six nodes on one VM of eight Zen 5 cores, noisy 16-bit fields, 15 cold requests of each class, every value checked. Each row
is one run, and rows come from different VMs, so trust reads and bytes more than times. CPU includes the calls and the kernel's reading.

| Nested, 86,000 fields: reads; MB; nodes' CPU ms | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Records, as released | 333; 92; 120 | 723; 250; 326 | 1,060; 530; 1,100 |
| Records in pieces of 64 cells | 303; 12.9; 69 | 851; 78; 232 | 1,810; 327; 1,230 |
| The same, 1,024 steps deep | 109; 12.3; 58 | 369; 70; 190 | 1,070; 298; 1,170 |
| Cubes, merged | 114; 6.4; 62 | 466; 53; 215 | 1,247; 256; 1,260 |
| Cubes of smooth 24-bit fields | 109; 6.5; 56 | 457; 55; 204 | 1,220; 265; 1,130 |
| Records, both simulations running | 2,842; 108; 256 | 2,111; 295; 477 | 1,811; 587; 1,460 |
| Cubes, both simulations running | 487; 10.6; 103 | 838; 65; 283 | 1,562; 278; 1,320 |
| Target, with CPU that leaves out calls | 100; 7; 10 | 400; 55; 35 | 1,000; 280; 150 |

The small pieces are today's records with [this patch](cubes/small-pieces.patch), and for depth a `volume_bytes` three times as large. At true size their tables would take eight times the memory.

| Scaled to 87,656 fields: reads; MB | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Rows, from 9 years: records | 361; 94 | 4,549; 1,301 | 12,534; 3,900 |
| Cubes | 162; 8.5 | 649; 62 | 2,478; 294 |
| 256 variables, from 352 days: records in 32 lanes | 5,695; 123 | 14,122; 320 | 28,377; 682 |
| Records with a lane each | 431; 100 | 1,447; 285 | 1,992; 573 |
| Cubes, from 512 days | 448; 19 | 1,125; 97 | 2,303; 376 |

Short archives overstate reads, since their stripes are shallow and a request's first stripe is read through its tables. The 30 years
are likewise cut between three sites, which leaves a part-filled stripe at each end.

On the default mix of textures, cubes took 2,107 MB of disk as 4+2 and records 2,292. On noise they took the same. Loading with cubes took
twice as long (63 against 32 s), because each byte is sealed twice.

The CPU is far above the prototype's, which counted decoding alone. The coder needs 65 to 80 ms for a full basin, and the request made 334
calls. I have not profiled the rest.

## Why cubes won

Cubes read the fewest bytes, and are the only design that helps grids in rows and running simulations. At first they were behind a setting, because three things that true size needs were missing:

| Was missing | What it would have cost at true size | Cure |
| --- | --- | --- |
| Whole fields decoded where the shards lie | One node gathered a layer of 32 fields, 3.2 GB, to give one field | Each shard's node decodes its own part |
| Merging by copying | A merge sealed again, with twice the stripe's size on one node | [Windows made on demand](merging-by-copying.md) |
| Small tables | Each node held every chunk's length, 630 MB a TB | Only a shard's own, at a byte a chunk |

With those cured the setting went. Records stay for what cannot be cubes: columns of under eight steps, messages from another encoder, and the stripes of version 0.2 until they are rewritten.
The price is a whole field, which takes a sweep through a stripe three times as deep.

## Lanes

The limit of 32 lanes is now 1,024, for both forms. With records that alone takes a point among 256 variables from 5,695 reads to 431. The
price is that such a run keeps up to 347 steps unsealed, and not 44, as a run of few variables always did. Its newest steps then cost
eight times the reads, and eight times as much of it lies in three copies. Its first step also opened 256 volumes. Later, [four variables came to share a lane](merging-by-copying.md#the-catalog-paid-for-shallow-volumes).

## Disk for each real field

[Performance](../docs/performance.md#disk) has the method.

| Bytes of disk for each byte of CCSDS | In its own pieces | In those of true size | Records, 347 steps |
| --- | --- | --- | --- |
| N512 temperature | 1.28 | 1.28 | 1.39 |
| DMI 2 m temperature | 1.18 | 1.18 | 1.37 |
| COSMO precipitation | 1.12 | 1.11 | 1.40 |
| IFS precipitation rate | 1.24 | 1.23 | 1.41 |
| AIFS temperature | 1.26 | 1.24 | 1.42 |
| GDAS height | 1.26 | 1.26 | 1.50 |
| IFS cloud cover | 1.31 | 1.29 | 1.42 |
| IFS snow albedo | 1.30 | 1.29 | 1.54 |
| IFS snow density | 1.06 | 1.05 | 1.48 |
| IFS snow depth | 1.13 | 1.12 | 1.50 |
| IFS precipitation type | 0.22 | 0.21 | 1.40 |
| ERA5 2 m temperature, a real series: every 1, 6 and 23 hours | 0.79, 0.93, 0.87 | the same | 1.34, 1.33, 1.33 |
| ERA5 members at 3°: geopotential, temperature | 1.05, 1.19 | the same | 1.40, 1.40 |
| All, with as many bytes of each | 1.07 | 1.07 | 1.41 |
