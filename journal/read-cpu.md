# What a cold read of cubes costs a node

## The problem

With [cubes](cubes.md), bytes met their targets, but a cold full basin took the nodes over a second of CPU, where 150 ms are allowed
without calls. A grid in rows took 2,478 reads, where 1,000 are allowed.

Times here are from VMs of Zen 5 whose cores other work shared, so that one run varies twofold. Builds of the kernel were therefore
loaded into one process, and took turns at each stripe. Figures are scaled to 87,656 fields, and those of different tables cannot be compared.

## The roofline

A full basin touches 44 tiles, so it has 120,000 cubes, 250 MB of noisy 16-bit chunks, and 6.5 million records of 16 cells on the wire.

| Part | The floor | ms | Before |
| --- | --- | --- | --- |
| Reading | 900 reads that the disk puts straight into memory, at 7 to 20 µs | 15 | 170 |
| Checksums | One pass over memory at 15 GB/s | 17 | 10 |
| Decoding | 0.25 µs a plain cube, and 0.55 a predicted one | 30 to 65 | 45 |
| Cubes into columns | 350 MB within the second-level cache | 10 | 16 |
| Records | 17 instructions each | 15 | 130 |

"Before" is from `perf` on the running nodes, except the reading, which is from the next table. I had expected Python, or batches that
decode the same cubes twice, to be the most. Batches read chunks twice, but decoded only their own layers.

## Reading

| CPU ms for each MB, of 16 cold reads at a time | 68 kB each | 272 kB |
| --- | --- | --- |
| Announced, then read from the page cache, as before | 0.74 | 0.57 |
| Plain reads, with or without the system's read-ahead | 1.0 | 0.7 |
| Already in the page cache | 0.36 | 0.32 |
| Direct, one after another | 0.48 | 0.15 |
| Direct, all given at once with `io_submit` | 0.17 | 0.07 |
| **The same into huge pages** | 0.09 | 0.03 |

The page cache alone took more than the whole budget. I did not try `io_uring`, since many centres and container runtimes forbid it.

A direct read leaves nothing in the cache, which would be wrong for a popular basin. So a node asks the cache first, with `mincore`, which starts
no read. It also remembers 65,536 recent reads by a hash of their cells, and lets the second one go through the cache. Wherever a direct
read cannot be made, the old way is taken.

Points gained nothing, 9.8 against 9.0 ms and with AVX2 9.7 against 10.4: with one chunk in a read, waking the thread and opening the
file take what is saved. They stay with the page cache. The benchmark counted reads by what they left in the cache, so it now adds the nodes' own count.

## Each change by itself

The kernel alone, cold, on 24 deep stripes of noisy 16-bit fields. Each figure is the median of 20 places, with the worst in brackets.

| CPU ms | 125 cells | 1,000 cells | With AVX2: 125 | 1,000 |
| --- | --- | --- | --- | --- |
| Before | 60 (74) | 392 (457) | 86 (114) | 523 (556) |
| Direct reads, and records made eight rows at a time | 34 (40) | 186 (316) | 49 (73) | 312 (446) |
| 16-bit records 32 rows at a time | 31 (40) | 177 (288) | 51 (80) | 309 (408) |
| The next chunk prefetched during decoding | 31 (42) | 175 (303) | 44 (67) | 238 (406) |

- A record had waited for a search across its own 16 cells. With rows as lanes, that search is 30 instructions for eight records. By itself, warm, this took
  a full basin from 189 and 220 ms to 187 and 141, and with AVX2 from 271 and 250 to 177 and 203. It also takes up to 28 bits and a steady bitmap, which had gone cell by cell.
- A cold call ran a dozen NumPy calls on cold caches, for about three chunks. It now takes the short way that a warm one had. On the
  cluster, a point of four series went from 24.9 and 20.9 ms without calls to 19.1 and 14.4.
- Sending whole cubes to the client would spare the nodes half of a full basin's decoding, and nothing for a small one. It only moves that work, and every client would need the decoder. I did not build it.

## Fewer reads

A model of 200 ragged basins gave these reads for each stripe. A request has about 96 stripes.

| Order of tiles | 125 cells | 1,000 cells | Reading through the shortest gaps, for 7% more bytes |
| --- | --- | --- | --- |
| Nested | 4.2 | 10.8 | 8.0 |
| Rows, tiles of 8 by 4 cells | 4.1 | 10.3 | 10.3 |
| The same, two belts interleaved | 3.9 | 8.9 | 6.1 |
| **Rows, tiles of 4 by 8** | 2.6 | 5.8 | 5.7 |

Wide tiles measured 10.7 reads a stripe, just over the target. Tall ones take 2.5% more disk over twelve real fields: 1.13 bytes a byte as 10+3 against
1.10, by `benchmarks/sealed_form.py size --steps 32`. The two regional fields lose 0 and 1.4%, and those at 0.25° 2 to 4%. Five fields
then pass 1.3 by themselves, where two did. Tall tiles won because the whole stays far under 1.3, and a hard disk's seeks are what a basin waits for.

With wide tiles the cluster still took 2,700 reads, which had another cause. A stripe is made of volumes in the order in which they were written or sealed, so a series can go to
and fro between stripes. Batches were ranges of rows, and each then took a few steps of several stripes, with a read for every chunk. A large answer is now sent stripe by
stripe. On one series in rows, that took a full basin from 569 reads and 96 calls to 138 and 52.

## Where it stands

[Performance](earlier-figures.md#cold-reads-at-true-size) has the table. With smooth 16-bit fields the nodes take 16 to 17, 75 to 84 and 276 to 296 ms without calls,
which is about twice the targets. With calls a full basin takes 560 to 600 ms, where noisy fields had taken over 1,000.
The kernel alone takes 9, 31 and 175 ms for noisy fields on the same VM, and took 9, 26 and 133 in its quietest run. Half of its time on smooth fields is the decoder's.

- The rest is mostly what a call costs before it cuts anything: Python on cold caches, a turn at the disk, and waking a thread. That is about 1 ms without the call itself,
  and 2 to 3 with it. A full basin on the small grid makes up to 190 calls, since it spans up to four shards. At true size it would seldom span two.
- So the number of calls decides the mix. At 50,000 an hour, with no TLS or ingest, a request made 14 calls, and took 43 ms of the nodes and 42 of the gateways,
  heartbeats included. A gateway's profile is flat but for its sends. The target is 30 ms for both together.
- At least three of the five lakes had stripes turned to other disks, which is meant for hard disks. Their flash had probably measured as slow while they were loaded. Where all were turned, a point made 18 calls and not 8.
- In the mix, its four full basins waited 0.8 s, where the median alone is 0.22 s. A process's first basin is its slowest, which may be why.
- With 256 variables a step, 1,024 days at nside 16 took 5.4 reads for a point of four series, and 24 for a small basin. Each variable had a sheet of its own. The 30 years were not loaded so.
- A daily series out of hourly output reads and decodes 24 times its values, since every layer of 32 steps has one of its days.
