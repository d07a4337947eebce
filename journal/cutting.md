# What a read costs the nodes

## The problem

After sealing, a request of the mix cost the nodes 54 ms of CPU, where the first release's took 27. Nobody had profiled it.
On a Zen 5 with AVX-512 the same commit took 21 ms. With AVX-512 turned off, the kernel alone went from 5 ms to 22.
That accounts for most of the gap, so the 54 was probably measured on a processor without it. Its model was not recorded,
but the idle VM that we got later was a Zen 3, and gave the first release nearly the same figures.

Unless a table says otherwise, figures are from a 32-vCPU Zen 5 VM with a load of 15 to 35 from other work, at nside 32.
The same run varies by half there, so builds were alternated.

## The roofline

A request has 87,656 fields. A CCSDS block of 32 cells is the least that can be decoded, and takes 55 bytes.

| | Point | 125 cells | 1,000 cells | The mix |
| --- | --- | --- | --- | --- |
| Blocks a field | 1 | 9 | 44 | 2.1 |
| Read, MB | 4.8 | 43 | 240 | 10.6 |
| Sent, MB | 0.23 | 19 | 146 | 3.4 |
| Copying out of the page cache at 10 GB/s, ms | 0.5 | 4 | 24 | 1.1 |
| Checking and decoding, about 110 instructions a block at 12 a ns | 0.8 | 7 | 35 | 1.7 |
| Sending at 0.25 s a GB | 0.1 | 5 | 36 | 0.8 |
| One call a site, or for every 2 MiB, at 0.15 ms | 0.5 | 2 | 13 | 0.7 |
| **Floor** | **1.9** | **18** | **108** | **4.3** |

## Designs that were not built

| Idea | Why not |
| --- | --- |
| Send the stored blocks, and let the client decode them | Whole blocks would travel: 2.2 times the bytes for 125 cells, 1.65 for 1,000, and 20 for a point. Relaying a MB costs the lake 1.1 ms, or three times that with TLS. A full basin would save 80 ms and spend 105 |
| Store fixed widths, which need no decoding | 1.41 times the real messages, where the disk allows 1.15 |
| Map the shards, to save the copy | About 1 ms a request. But a failing disk would kill the node with SIGBUS, and in a large archive nearly every page is touched for the first time |
| A tile that packs each cell along time | By arithmetic 8% fewer bytes. It needs a fifth encoding in both clients, and is bad for maps of one step |
| Keep the tiles of popular points | Half the points never repeat, and the page cache already spares the disk |

## Batches without AVX-512

The fast path decoded 32 steps side by side, and needed byte permutes and `vpcompressb`. Other machines went a row at a time.
The kernel's ms a request, through `cubelake.sealed` on the lake's own shards, reading included:

| | Point | 125 cells | 1,000 cells | The mix |
| --- | --- | --- | --- | --- |
| Before, AVX-512 | 2.3 | 20 | 111 | 5.1 |
| Before, AVX2 | 8.9 | 95 | 538 | 22.0 |
| One batch of 16 rows for both machines, over the first row. AVX-512 | 1.18 | 1.30 | 1.12 | 1.21 |
| The same, AVX2 | 1.42 | 1.51 | 1.31 | 1.43 |
| **One source for 16 or 32 rows, over the first row.** AVX-512 | 0.96 | 1.03 | 0.99 | 0.99 |
| **The same, AVX2** | 1.27 | 1.44 | 1.40 | **1.37** |

- The ends of the unary codes come from a table, a byte at a time. Eleven bytes are always taken, since a loop that stops
  at the 32nd code is mispredicted in most blocks. That is still a sixth of a point.
- We expected vectors of half the size to cost a tenth, and wrote the batch for AVX2 alone. They cost a fifth, because undoing the prediction
  is a chain, and each step of it takes Zen 5 two cycles whatever the width. Comparing signed words took it from five steps to three.
- Offsets are now packed while they are transposed, by twos, fours and eights.
- CRC-32C ran as one chain, at 8 bytes in three cycles. It now takes three thirds side by side.
- Rows with the same bitmap share a batch. A land mask is the same at every step, so that is the usual case.

| ns a field: AVX-512; AVX2 | Cells a piece | Point | 125 cells |
| --- | --- | --- | --- |
| 16 bits | 32 | 36; 46 | 285; 402 |
| 9 bits, which compress as real fields do | 64 | 41; 52 | 264; 389 |
| Rain, 9 bits | 128 | 64; 90 | 330; 469 |
| 16 bits and a bitmap | 512 | 107; 169 | 240; 380 |
| 22 bits, a row at a time | 32 | 48; 74 | 507; 913 |
| Simple packing, a row at a time | 32 | 30; 30 | 558; 566 |

Two later steps, each alternated with the one before:

- The batch was bound by the scalar instructions round each row, not by its vectors. We left the parsing of block headers to the compiler's
  vectoriser, which declined, and lost 4%. With explicit vectors the mix gained 11% with AVX-512 and 8% with AVX2.
- Simple packing of up to 16 bits now shares the transposition and the records. 125 cells went from 794 ns a field to 303, and from 801 to 328 with AVX2.

## Round the kernel

The nodes' ms a request, from their clocks, in a closed loop with every answer checked. Three nodes a site, two rounds, switched without a restart.

| | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Every read on a thread | 7.0, 7.5 | 55, 55 | 345, 354 |
| **Small reads on the event loop** | **5.2, 5.9** | 55, 58 | 348, 354 |
| Batches there too | 5.5, 5.8 | 51, 51 | 344, 361 |

A point asks the page cache with `RWF_NOWAIT`, and goes to a thread if anything is lacking. Even that can wait on a disk whose queue is full,
so after a vain try the node uses threads for twenty times as long as it took. Batches gained too little to hold a node to one core.

At first a third of the points still went to threads, on a lake that had just been read through. **Scrub was emptying the page cache.** It dropped each
block of a large shard after checking it, so that no page that had gone bad could stay. A small lake was thus never warm for long. Pages are now dropped only where a
reader found bad bytes. Pages that come back one by one also cost more for good: finding them was 4% of the nodes' time, against 0.4% for a file that was read in order.

## Areas that span shards

One node used to cut the whole area, and fetched the other shards' chunks. Now the gateway asks each shard's node for the same rows, and joins the strips.
Shards that no call names fall to the first, so any choice of nodes makes the whole, and each call is hedged and rebuilt as any other is. If the tiles do not join, the
area is read the old way. Clients and links see no change.

| 14 nodes, one site: the nodes' CPU; the wait, ms | 125 cells | 1,000 cells |
| --- | --- | --- |
| One node gathers | 150; 103 | 1,443; 649 |
| **Each cuts its own** | 68; 43 | 600; 240 |
| With batches of 4 MiB, two rounds | 50, 60; 29, 50 | 439, 472; 206, 224 |
| With 8 MiB | 52, 54; 44, 40 | 347, 384; 188, 200 |
| Three nodes a site, where nothing spans | 60; 37 | 351; 148 |

The gateways' CPU did not change. What is left is calls: a full basin makes 265, where on three nodes it makes 87. Larger batches would help, but a batch is also the unit of
the windows on long links and of a gateway's memory, and on three nodes 8 MiB doubled a small basin's wait. They stay at 2 MiB. Reading 8 MiB and relaying 2 was not built.

## Cold reads

In the layout of true-size fields, on six nodes a site, counted by the `block_getrq` tracepoint. The first release had one copy and its series copy. Two rounds.

| | Disk reads | Wait, ms | The first release's |
| --- | --- | --- | --- |
| Point, 266 stripes | 266 | 12, 13 | 617, 552; 17, 17 |
| 125 cells | 970, 876 | 77, 80 | 2,203, 2,181; 68, 70 |

One round of points counted 332, with its three warm-up requests and probably a scrub. With scrub held back, three more counted 266 for each request sent.

A basin's chunks lie in a few clusters along the nested order. Reading across gaps of two chunks takes 125 cells from 4.4 reads a volume to 2.6, for 30% more bytes. Gaps of eight
would give 1.9, for 70% more. So gaps of up to 48 kB are read, and the system's own reading ahead is turned off.

## Where it ended

The aim was 8 ms a request for the nodes. **It is missed.** Commit 3cef5e3 alternated with the release, 5a6c5d5, for three rounds on an idle 32-vCPU Zen 3 VM, which has
no AVX-512. Each round ran `bench once --runs 9`, then `bench mix --rate 200000 --seconds 12 --seed 1`. No answer was wrong. Medians and ranges, in ms:

| | Three nodes a site: release | Now | Six: release | Now |
| --- | --- | --- | --- | --- |
| The nodes' CPU a request | 24.0 (23.5-24.9) | 18.2 (17.3-18.4) | 24.4 (23.7-24.8) | 22.4 (19.6-22.4) |
| The gateways' | 25.0 (24.3-26.1) | 15.0 (14.6-15.0) | 24.8 (23.9-26.1) | 16.8 (14.4-17.4) |
| A warm point | 15.7 | 10.6 | 15.9 | 9.3 |
| 125 cells | 61 | 51 | 62 | 44 |
| 1,000 cells | 202 | 161 | 197 | 174 |

So the lake takes 0.68 of the release's CPU on three nodes and 0.80 on six, where the aim is a third. That machine was not profiled.

On the busy Zen 5, where the floor above is also too low since each core is shared:
`cubelake bench mix LAKE --rate 200000 --seconds 10 --seed 1`, three nodes a site, two alternating rounds at a load of 30 to 50, with no wrong answer:

| ms a request | Nodes | Gateways |
| --- | --- | --- |
| Before this work, one run under `perf` | 21 | 15 |
| After, AVX-512 | 11.3, 12.2 | 13.6, 14.0 |
| After, AVX2 | 14.4, 13.8 | 13.8, 13.9 |
| The first release with only one copy, which flatters it: it cannot split a read between copies | 14.5, 16.1 | 22.8, 23.3 |

There, a little under half of what is left is the kernel. The rest is about equally the interpreter and the system.

## A second round: a seventh less

The aim was 7 ms on the Zen 3, where the nodes took 19. **It is missed, and we think that this stored form cannot reach it with AVX2.**
Two runs of one commit differed by more than any change, so `cutting/by_class.py` gives each site's nodes another source, and rotates them.
Equal sources then agree within 2%. Busy Zen 5, requests at the mix's pace, every answer checked; the Zen 3 was not timed.

| The nodes' ms a request | Idle work | Point | 125 cells | 1,000 cells | The mix |
| --- | --- | --- | --- | --- | --- |
| f0ed473, AVX2 | 0.9 | 6.1 | 62 | 380 | 15.8 |
| **d750a61, AVX2** | 0.8 | 5.5 | 53 | 319 | **13.7** |
| f0ed473, AVX-512 | 0.8 | 5.0 | 48 | 333 | 13.0 |
| **d750a61, AVX-512** | 0.8 | 4.4 | 40 | 267 | **11.0** |

| What is left with AVX2, by `perf` | Point | 125 cells | 1,000 cells | The mix, ms | [Floor](#the-roofline) |
| --- | --- | --- | --- | --- | --- |
| Decoding CCSDS | 32% | 35% | 30% | 4.5 | 1.7, with the next |
| Checksums, and finding records | 8% | 6% | 6% | 0.9 | |
| Scaling, and packing for the wire | 10% | 13% | 12% | 1.6 | not counted |
| Copying from the page cache | 12% | 11% | 13% | 1.6 | 1.1 |
| Sending | 4% | 12% | 14% | 1.2 | 0.8 |
| Python, for 4.6 calls and the idle work | 26% | 17% | 19% | 2.9 | 0.7, with the next |
| Waking, timers, and scrub's reads | 8% | 7% | 7% | 1.0 | |

The floor assumed 110 instructions a block. With AVX2, decoding and packing one take about 300. The first five rows alone are 9.8 ms.
Of the idle work, scrub is 63% and the probe of the disk 13%.

**The earlier try of batches on the event loop probably tested little.** A read at once gave up on any sheet of which it wanted under half, and nearly every
batch begins or ends inside a sheet. Such reads now look up their runs without waiting, and so does one shard's part of an area. That saves a tenth
of a small basin and 15% of a full one. After a batch, the next go to threads for as long as it took, so a point waits behind one at most and a busy node still uses its cores.
In three alternating pairs of the mix on four cores, the points' p99 was 73, 267 and 93 ms against 108, 333 and 71.

`cutting/kernels.py` alternates builds of the kernel in one process.

| Tried | Effect | Verdict |
| --- | --- | --- |
| Offsets and options by vectors, three fewer instructions a cell in the prediction, half a block unpacked if that will do, the first strip written in place | 5% of the kernel. Counting instructions had promised 20 | Kept |
| No arrays in the read at once | 1% of a point. We had guessed 5 | Kept |
| Unary codes in 44 instructions and not 77, by vector adds; or by four tables | None; none | Dropped |
| Finding their ends by a binary search in vectors | 11 ns a block against 7.4 | Dropped |
| A row in each lane, eight codes from a window of 32 bits | By count half the work. But 7 to 57% of the split blocks of eleven real fields overflow such a window | Not built |
| `pext` for the codes' places | It is microcode on Zen 2 | Not built |
| `-mtune=znver3`; `-fno-wrapv` | None | Dropped |
| Batches of 7 MiB | 8 to 17% of a basin, before batches ran on the loop. The gateways gained nothing | Dropped: long links want small ones |
| Sending whole pieces as stored, for the client to decode | By arithmetic 0.9 ms. The client would decode half of a full basin, which is its slowest part already | Not built |
| Keeping popular points' tiles | By arithmetic 1.7 ms in the long run, and 1 in a timing of 15 s. A read would no longer find damage that came since | Not built, but the largest that is left |

## Not improved

- Fields that are not sealed still take two reads and about 3 µs each. [By default that matters little](worst-gaps.md#series-that-are-not-sealed-yet).
- CCSDS of over 16 bits, or in blocks of another size than 32, goes a row at a time. So does everything without AVX2.
- With many nodes a point makes a call for each series, which is about 0.6 ms of the nodes' time on the busy machine.
