# Sealing other packings, and other shapes of archive

## The problem

A series needs a field's values in a sheet, and only ecCodes decodes complex packing, JPEG 2000, PNG and second order. So both the values and the
message were kept: 1.6 to 2.8 times the size, before parity. NCEP's models write complex packing.

## Options

| Option | Verdict |
| --- | --- |
| Keep only the message | A point decodes every field whole |
| Keep only the values, and have ecCodes write the message again | It chooses other groups than the producer did, and may change |
| **Code the values as CCSDS, not in strips** | They take 0.4 to 1.1 of the message, not 0.8 to 1.7. ecCodes only writes them, so its version cannot matter later |
| **Keep a complex message's tables of groups, and predict its packed bits from the values** | The message is stored XORed with the prediction, and zstd removes the zeros. A wrong prediction costs only space, so rare variants need no case of their own |
| The same for JPEG 2000 and PNG | It would need each producer's encoder |

## Measured

Real fields, at least 32 in a column, on one core of a busy machine. Short files were repeated, with each frame compressed alone.

| Fields | Size before | Now | Whole messages, MB/s: before | Now |
| --- | --- | --- | --- | --- |
| GFS, complex: three files | 2.07 to 2.25 | 1.01 to 1.16 | 132 to 614 | 19 to 44 |
| GDAS on F768, complex | 2.78 | 1.37 | 384 | 18 |
| HRRR, complex | 2.02 | 0.95 | 522 | 15 |
| NDFD; GFS waves, complex with missing values | 1.58; 2.28 | 0.88; 1.49 | 107; 537 | 27; 12 |
| JPEG 2000: two files | 1.77, 2.64 | 1.61, 2.14 | 369, 119 | 268, 185 |
| PNG; second order | 2.09; 2.26 | 2.00; 1.91 | 519; 505 | 503; 572 |

**The price is downloads of complex messages**, which are 4 to 45 times slower for each core, since every value must be decoded. That is about 17 ns
a value. With the prediction in NumPy it was 60, so that loop is in C. A point takes 3 to 22 µs a field either way, in these short columns.
Sealing such fields takes 110 to 700 CPU seconds a GB, a third more than before, since ecCodes now also encodes them.

## Shapes

`journal/other-packings/shapes.py`: six nodes (4+2), the default settings, three variables on a grid of 211 by 107. Disk counts every file. Times are medians in ms.

| Shape | Fields | Sealed after, s | Stripes | Disk a byte | Times sealed | Point | 150 cells |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One run, hourly | 13,653 | 6 | 2 | 1.59 | 1.0 | 8 | 31 |
| Daily analyses | 6,933 | 8 | 1 | 1.60 | 1.0 | 7 | 24 |
| The same in shuffled batches of 11 days | 6,933 | 9 | 1 | 1.63 | 1.0 | 10 | 25 |
| 397 runs of 7 steps | 8,337 | 18 | 2 | 1.69 | 2.7 | 22 | 32 |
| 1,009 runs of one step | 3,027 | 10 | 4 | 1.83 | 2.4 | 58 | 61 |
| 19 runs of 50 members and 3 steps | 8,550 | 6 | 3 | 1.60 | 1.3 | 36 | 44 |
| Bitmaps | 6,933 | 9 | 1 | 1.61 | 1.0 | 8 | 36 |
| Constant | 6,933 | 6 | 1 | 1.33 | 1.0 | 7 | 18 |
| Complex | 2,103 | 13 | 1 | 1.60 | 1.0 | 6 | 12 |
| JPEG 2000 | 2,103 | 24 | 1 | 3.49 | 1.0 | 6 | 9 |

Every message and one box of values came back right. Many short runs are the slowest, but not because of storage. Of 45 ms of CPU, the nodes took 2,
the gateway 10 and the client 32: about 10 µs for each run of each variable.
