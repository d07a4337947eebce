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

## Not improved

- Fields that are not sealed still take two reads and about 3 µs each.
- CCSDS of over 16 bits, or in blocks of another size than 32, goes a row at a time. So does everything without AVX2.
- With many nodes a point makes a call for each series, which is about 0.6 ms of the nodes' time on the busy machine.
