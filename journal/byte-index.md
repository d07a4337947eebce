# The byte index: a checksummed mark every 256 values

## Problem

A point series touches 80,000 fields and wants one value from each. CCSDS can only be decoded
forwards. libaec resumes at reference samples, every 4,096 values as ecCodes writes them, and gives
garbage without an error when its input is short. GRIB has no checksum. So we needed closer entry
points than the format offers, and proof of every byte used.

## Decision

Write the decoder, so that it can resume at any block. What passes between blocks is small: the bit
offset, the last value and the rest of a zero run. A mark stores these, with a checksum of the mark
and of the piece that follows it.

## Spacing

`python benchmarks/kernel.py --spacing 128 --spacing 256 --spacing 1024 --spacing 4096`: one core
of a shared AMD EPYC virtual machine, warm cache, 60,000 fields of 74 kB. Times are a field.

| Values a mark | Index | Point | Point reads | 125 cells | 1,000 cells | Point in a 96 MB field reads |
| --- | --- | --- | --- | --- | --- | --- |
| 128 | 5.3% | 3.7 µs | 4,110 B | 4.3 µs | 11.7 µs | 341 B |
| **256** | 2.7% | 2.6 µs | 2,379 B | 3.7 µs | 8.4 µs | 588 B |
| 1,024 | 0.75% | 4.7 µs | 2,077 B | 4.8 µs | 11.0 µs | 2,063 B |
| 4,096 | 0.27% | 6.9 µs | 6,404 B | 7.7 µs | 10.6 µs | 7,956 B |

256 was fastest in each class. The machine was busy, and another run gave 3.1 µs for the same
point, so the basin columns are within the noise of each other; the gap to 4,096 for points is not.
Closer marks did not buy speed, as one might expect them to. A small index is read whole to save a
system call, and at 128 it has doubled. Reading a small index in parts was not tried.

Even 4,096 would meet the limit of 16 kB for a point in a large field. The choice is about CPU.

## Choices made by argument, not measured

- **The index has no checksums of its own pages.** A piece's checksum covers its mark, so a damaged
  mark fails with its piece. Marks are only bounds-checked before the read that they direct.
- **Every checksum starts from the seal,** which depends on the whole message. A plain checksum
  would accept another field's intact bytes after a misplaced write or a stale offset.
- **The bitmap has its own table.** Marks count packed values, so a field that is mostly missing
  does not pay for marks over nothing. It costs one more read.
- **`pread`, not `mmap`.** A file that is cut short or a failing disk gives an error, not a signal.

## Speed of indexing

Indexing has to decode everything, because each mark needs the last value. Unary codes are read a
byte at a time from a table, and low bits eight at a time. Undoing the prediction was then a chain
of dependent steps. Summing eight steps in a vector and checking afterwards that none hit the end
of the range gave:

| Fields (nside 64) | One at a time | By eights, two runs |
| --- | --- | --- |
| Eight variables | 545 MB/s | 667, 666 MB/s |
| Temperature | 559 MB/s | 765, 823 MB/s |
| Precipitation | 307 MB/s | 271, 292 MB/s |

It was kept, though precipitation lost a little and falls short of the aim of 300 MB/s a core. The
likely cause is that dry cells sit at the bottom of the range, where the check fails and the eight
are done again one by one.

## Checked

All 599 simple-packed and 16 CCSDS fields in our collection of real samples gave ecCodes' bytes,
whole, in random ranges and at a random point. The 412 others are opaque.

## As measured

`python benchmarks/kernel.py`, on one core of a shared 32-vCPU AMD EPYC virtual machine, with a warm
page cache. Timings there vary by about a third between runs. The small fields are 60,000 copies of
72 synthetic ones (nside 64, CCSDS, 74 kB), each at its own place in one file.

| Cells | Time a field | Read a field | Tile a field |
| --- | --- | --- | --- |
| 1 | 3.1 µs | 2.4 kB | 8 B |
| 125 | 3.9 µs | 3.1 kB | 223 B |
| 1,000 | 8.6 µs | 7.0 kB | 1,899 B |

| Field | Index size | Indexing | Most that a point read, of 1,000 |
| --- | --- | --- | --- |
| 74 kB | 2.7% | 671 MB/s | |
| 96 MB, nside 2048 | 2.3% | 458 MB/s | 588 B |
| 93 MB, with a bitmap | 2.2% | 517 MB/s | 1,116 B |

Decoding 60 million values into memory that is already mapped takes 23 ms on one thread and 10 ms
on four. NumPy fills the same matrix with a constant in 20 ms.
