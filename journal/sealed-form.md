# The sealed form: one copy, in time order, of the messages' own bits

## The problem

On real ECMWF fields the first release took 7.5 bytes of disk a byte: three copies, and on each a
series copy of 1.4 times the messages. Parity of 11+3 costs 1.27, so for 1.5 in all the stored form
may take 1.18 times the messages. That one form has to serve a long series in one disk read a
volume, give each message back byte for byte, and give one whole 100 MB field in 2 s.

All figures are from one core of a 32-vCPU AMD EPYC virtual machine (Zen 5) with a load of 15 to 35
from other work. The same run varies by half. Cold means evicted from the page cache.

## What a record holds

| Option | Size beside real CCSDS | Verdict |
| --- | --- | --- |
| Strips of 16 offsets, as in the series copy | 1.41, counted with NumPy | Too large, and the message comes back only through an encoder |
| A Rice code of our own, laid out for vectors | About 1.0, not built | Needs a CCSDS encoder that agrees with every producer's, for ever |
| Prediction along time | 0.87 hourly and 0.98 daily, on one series | The same, and one step needs those before it |
| **The message's own coded blocks, and the decoder's state** | **1.10 with block sums, heads and checksums** | Joining the records restores the message, whoever encoded it |

A record costs 3.7 bytes: its length, the last value, a bit for a zero run, and padding. So the piece
size follows the data. It is 32 cells at 11 bits a value, 256 at 4 bits beside block sums, and 1,024
for snow. A point then reads 40 to 130 bytes a field, however well the field compresses.

With a bitmap, CCSDS blocks count present values and not cells, so a block straddles pieces. Splitting a
block's bits by value would waste nothing, but needs a case for each coding option. Instead both
pieces keep the block, and pieces are larger. A wave field took 1.19 with pieces of 1,024 and takes
1.15 with 2,048. The price is that a point there decodes about 1,000 cells' values a field.

By subtraction, block sums cost about 5% at 4 bits a value and 14% at 0.9. That is why snow, at 1.18, misses 1.15.

## One order or both

`python journal/sealed-form/both_orders.py small`, and `large`. The loser keeps the messages with their
indexes and also the time order, each as 6+1 on seven nodes of their own. Each rebuilds the other,
which the script checks. It was built for one machine only, so repair was not compared.

| Warm / cold, ms | One order, 11+3 | Both orders, 6+1 each |
| --- | --- | --- |
| **Nside 64, 340 steps.** Disk a byte | **1.38** | 2.47 |
| Sealing, CPU s/GB | 5.7 | 6.6 |
| Point | 0.03 / 0.16 | the same form |
| 125 cells; 1,000 cells | 0.13 / 0.32; 0.75 / 1.3 | the same form |
| Profile, 10 levels of 120 steps | 0.06 / 0.22 | the same form |
| Ensemble, 50 members of 20 steps | 0.06 / 0.27 | the same form |
| One-step map, 4% of the globe | 0.23 / 1.1 | 0.13 / 0.45 |
| One whole field | 5.9 / 18 | **0.07 / 0.3** |
| 280 consecutive fields | 56 / 107 | **5.5 / 23** |
| **99 MB fields, 64 steps.** Disk a byte | **1.33** | 2.44 |
| Sealing, CPU s/GB | 3.5 | 5.2 |
| Point | 0.08 / 0.36 | **0.02 / 0.15** |
| 1,000 cells | 0.37 / 0.80 | 0.17 / 0.30 |
| One-step map | 13 / 47 | 3.4 / 8.4 |
| One whole field | 290 / 1,010 | **13 / 27** |
| 16 consecutive fields | 3,700 / 7,600 | **180 / 430** |

Both orders win wherever one step is read, by 2 to 90 times, and at true size for points too. They take
1.8 times the disk, which is 11 PB more for a 10 PB window. One order meets the limits for whole
fields and maps, so it was kept.

## Points against whole fields, at true size

If a series is one disk read, the bytes that a point reads of each field, times the reads that one
field takes, is the field's size. No layout escapes that. A cold read of a small range costs 8 µs of CPU here.
`both_orders.py large --most-pieces 16 17 18`:

| Cells a piece | A point reads, a field | 64 steps of it, warm | One whole field, cold | Head in memory |
| --- | --- | --- | --- | --- |
| 64 (in both orders) | 130 B | 0.02 ms | not tried: 786,432 reads | 9.7 MB |
| 256 | 0.5 kB | 0.05 ms | 1.9 s | 2.7 MB |
| **512** | 1 kB | 0.08 ms | 1.0 s | 1.5 MB |
| 1,024 | 2 kB | 0.12 ms | 0.56 s | 0.9 MB |

512 is the smallest that leaves room under 2 s. **So a true-size point is slower than in the series
copy:** about 1 µs and 1 kB a field where that took 0.04 µs and 24 B. Extrapolated to 87,656 fields, it is
about 90 MB and 80 ms of CPU, spread over the nodes. A whole field needs about 100,000 reads, so disks of 2,000
operations a second would take 4.5 s for it on 11 shards. Groups of steps that lie apart would turn
that round, at 20 to 40 reads a volume for a point. That was not built.

Every shard has the whole head. A node of a 10 PB site would have 42,000 shards, and 60 GB for all their
heads. Keeping only the node's own part of the table of chunks would cut that elevenfold.

## Decoding as fast as copying

The series copy passed its strips through. This form must decode CCSDS and pack strips. The roofline
for a point is 57 bytes copied from the page cache and checksummed, about 4 ns, and one or two blocks
decoded. `benchmarks/sealed_form.py small` and scripts like it, in ns a field:

| Step | 1 cell | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| The series copy, the same hour | 37 | 213 | 1,486 |
| The AVX2 decoder of the byte index | 82 | 1,014 | 4,816 |
| AVX-512, a row at a time | 45 | 554 | 2,589 |
| The same, for rain alone | 132 | 1,107 | 6,178 |
| 32 rows at once, ranges checked in C, fewer system calls | 26 | 223 | 1,190 to 1,550 |
| **And with a shorter first pass** | **24** | **202** | **a tenth less** |

The last two rows are medians of alternating calls in one process. The series copy's row includes
the node's Python round each read, and the others only that of `cubelake.sealed`. In the mix, the last row comes to about
4.5 ms a request, and the series copy to 5.9.

We guessed that a block would take 6 ns with `vpcompressb` to find the unary codes. It took 24. Each row
is a chain of 200 instructions, which the processor cannot overlap with the next row's. Rain was worse:
at the bottom of its range CCSDS maps steps differently, and each such cell cost a mispredicted branch.
Transposing 32 rows, so that a vector holds one cell of each, cured both. That path takes at most 16 bits
and no bitmap. Without AVX-512 the second row of the table holds, which is slower than the series copy.

Sending the records on for the client to decode would spare the nodes. It would double a small
basin's bytes between sites, so it was not built.

## On a cluster: what went wrong

24 fields of 99 MB on six nodes of one machine (4+2), cold, from the client's call to its file:

| | One field | Its CPU | Europe, one step | 16 fields |
| --- | --- | --- | --- | --- |
| The same build, before sealing | 0.2 to 0.5 s | 0.2 s | 0.4 s | 3.1 to 3.8 s |
| First try | 4.8 to 6.4 s | 31 to 43 s | 0.35 s | 9.5 s |
| Hedges expect the ranges, no reading ahead, a run a row | 1.2 s | 1.8 s | 0.33 s | 5.4 to 6.1 s |
| Large announcements take turns | 1.3 s | 1.8 s | 0.35 s | 4.8 to 5.3 s |

- The gateway asked a second node, and each node rebuilt its peers' ranges from parity, because
  neither expected 100,000 reads. Each hedge made the others later.
- Reading 8 kB ahead in each chunk, for the fields that would be asked next, more than doubled the first
  field's pages.
- Consecutive fields share pages. Threads that announced them together spent 23% of the CPU on a spin lock.

Sealing took 9.5 CPU seconds a GB over that whole cluster, of which the form and its parity were a
third. Ingest took another 4.6, so the aim of 10 for both is missed. Writing the scratch file past the page
cache halved the share of writes in the profile, but the total did not move beyond the noise. It was
kept because a 32 GB scratch file would otherwise empty the cache. [Later work](ingest-cpu.md) measured it with TLS.

## Proof before the copies go

The first check rebuilt every message, and we took that for reading the whole body. It never touched the
tables of runs or the block sums. A bit flipped in those on the way through the scratch file would have
gone under parity for good. The check now reads them too.

Rebuilding whole messages for the check would take a read for every piece of every field. It goes a
slab at a time instead, into one running digest for each row. A bitmap comes before the data, so it takes a second pass.

`tests/sealed` and `tests/kernel` passed under AddressSanitizer and UndefinedBehaviorSanitizer with
AVX-512, with AVX2 and with neither. One test there spoils records and then makes their checksums right.
1,937 fields from our real samples came back byte for byte, with ecCodes' values. Those in complex,
JPEG 2000, PNG or second-order packing took 1.5 to 2.8 times their size, since their values are kept as well.

## As first measured

`python benchmarks/sealed_form.py`, on one core of a shared AMD EPYC virtual machine with AVX-512.
Times there vary by half between runs. [Later work](cutting.md) made cutting faster without AVX-512.

| `size`: bytes stored a byte, heads included | The form | 11+3 | 4+2 | 3 copies |
| --- | --- | --- | --- | --- |
| Nine real CCSDS fields of 0.9 to 8 bits a value, 100 steps each | 1.10 | 1.40 | 1.65 | 3.30 |
| The worst of those, a snow field | 1.18 | 1.51 | 1.78 | 3.55 |
| Synthetic, nside 64, 340 steps | 1.08 | 1.37 | 1.62 | 3.23 |
| The same with `--bits 9`, which compresses as real fields do | 1.05 | 1.34 | 1.58 | 3.16 |

| `small`: nside 64, warm, a field | Time | Read | Tile |
| --- | --- | --- | --- |
| 1 cell | 0.025 µs | 57 B | 8 B |
| 125 cells | 0.2 µs | 456 B | 219 B |
| 1,000 cells | 1.2 µs | 2,202 B | 1,626 B |

| `large`: 64 fields of 99 MB | Cold | Warm |
| --- | --- | --- |
| A point, every step | 0.4 ms | 0.08 ms |
| 4% of the globe, one step | 47 ms | 13 ms |
| One whole field | 1.0 s | 0.29 s |
| Consecutive fields | 210 MB/s | 420 MB/s |

Sealing those takes 2 to 5 CPU seconds a GB, with the check and the parity. The real fields take 4 to 15.
