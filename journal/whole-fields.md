# Whole fields and maps from sealed data

## The problem

On [separate machines](separate-machines.md#whole-100-mb-fields) a cold 100 MB field took 3.1 s, and 10 s on disks of 2,000 operations a second.
The aim is 2 s. Figures here are from four cores of a 32-vCPU AMD EPYC VM at a load of 40 to 60, with one disk of 2.9 GB/s.

## The roofline

A field is a kilobyte in each of 9,830 chunks on each of ten disks. A chunk is 66 kB in a stripe of 64 steps, and 350 kB in a full one of 340.

| One disk's part | Reads | Bytes | At 2,000 a second | Its CPU |
| --- | --- | --- | --- | --- |
| Skipping to each kilobyte | 9,830 | 50 MB | 4.9 s | 0.1 s |
| Reading through, 64 steps, in reads of 1 MB | 620 | 0.65 GB | 0.3 s | 0.02 s; 0.25 through the page cache |
| Reading through, 340 steps | 3,300 | 3.4 GB | 1.6 s, if it gives 2.1 GB/s | 0.1 s |

Larger pieces would need fewer reads, but pieces of 2,048 cells would make every point read four times as much. So the layout stays.
Neither way is always right: a fast disk skips in 0.1 s, and a disk of 125 MB/s would read through for 27 s.

| How to choose | Verdict |
| --- | --- |
| A setting for the gap | Operators would have to know it, and it changes with the disk's load |
| Time each batch of 256, and take the quicker way | With ten nodes on one disk, a field went from 1.9 s to 3.1. Probably whoever reads through slows those who skip, so they all join in |
| **The same, but only if skipping is too slow to meet the aim, and with a file's readers timed one at a time** | Kept. It remembers nothing between reads |
| That, and only for a gain of two | A full stripe gains less than three. One slow batch then ended the trying: 4.9 s in one run, 1.8 in another |

## Consecutive fields

Four steps share a page, so skipping takes 1.2 s a field on a slow disk, and reading through shares nothing. After three neighbouring steps, a node
therefore reads whole blocks of 32 kB into the page cache. It changes over once the reading through that it has done would have paid for that.
It tells neighbours by their offsets, so a client's own loop and a stripe that is sealed again gain too, and no call changed.
Larger batches would do the same, but 16 fields are 1.6 GB at the node and at the gateway.

Reading ahead on every disk came first. On a fast one it cut 470,000 reads to 280,000 for 16 fields, but read 5.5 GB for 2.3, and took no less time.

## Measured

`whole-fields/cap.c` holds each process to 2,000 reads a second. It is a model, which [capped VMs](separate-machines.md#after-the-work-on-memory-and-slow-disks) later bore out. `whole-fields/one_disk.py` times one node's part under it.

| Seconds before, and now | One field | 8 consecutive | 32 |
| --- | --- | --- | --- |
| 64 steps | 5.0, **0.5** | 13.9, 6.1 | 44, 9.7 |
| 340 steps | 4.9, **2.1** | 13.6, 10.4 | 43, 14 |

So on such disks a full stripe still misses 2 s, by all that the network and the gathering take.

`benchmarks/whole_fields.py`, with 64 steps on 14 nodes and TLS. All nodes share the four cores and the one disk, so reading through takes 2.2 s here, and not 0.3.
Each figure is the median of two or three runs, and the same run varies by a quarter.

| Seconds; disk reads | One field | Europe | 16 consecutive fields |
| --- | --- | --- | --- |
| Commit 5a6c5d5, from copies | 0.6; 55 | 0.4; 63 | 7.2; 590 |
| Before | 1.9; 98,700 | 0.5; 2,700 | 8.1 to 9.2; 470,000 |
| Now | 1.6; 98,600 | 0.6; 2,700 | 7.2; 470,000 |
| Now, three nodes dead, one run | 4.6; 323,000 | 0.6; 2,700 | 15; 1,100,000 |
| Capped, before | 6.2; 98,900 | 2.0; 32,000 | Failed as unreachable |
| **Capped, now** | **3.7; 10,200** | **0.6; 1,000** | 23; 196,000 |

The capped map made twelve times its reads because the gateway hedged it after 100 ms, and ten shards rebuilt it. It now waits as for a whole field.

## What is left

- A warm field takes 0.7 s, of which the gateway has 0.35 s of CPU and the gathering node 0.27. It still crosses the network three times, one after
  another. Sending it on in parts needs frames that carry part of a message, and a digest that is checked at the end.
- A warm map takes as long as a cold one. Nine tenths is the gateway, finding 1.4 million cells and sending their coordinates.
- One field of 263 kB in 1,000 takes 35 ms, from 39. Its checksums cover runs of many steps, so the nodes read and send about 30 times its size.
- Complex packing is no quicker, and JPEG 2000 still [takes twice its size](other-packings.md).
