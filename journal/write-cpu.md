# What a byte costs to save, seal and merge

## The problem

The release was measured at 24 CPU seconds a GB with TLS and a full merge, against a roofline of 8. The target was two thirds of the release's, and then half. **Both were missed.**
The targets for bytes and for the disks' time were met.

## Results

`python -m benchmarks.write_path cost --operations`, on a Zen 5 VM of 32 cores whose load was 50 to 130. The order was release, new, release, new. Two runs each are too few on such a machine: saving hardly changed, and varied from 2.9 to 4.0.

| | 238e1e2e | Now | Target |
| --- | --- | --- | --- |
| CPU s a GB: saving | 4.0, 2.9 | 3.4, 3.6 | |
| Sealing | 8.1, 7.2 | 6.9, 5.9 | |
| Merging | 6.9, 7.0 | 3.7, 4.8 | |
| All three | 19.0, 17.1 | **13.9, 14.3** | 12, then 9 |
| A node's first seal, which is not in that sum | 7.2, 6.5 | 8.0, 7.2 | |
| Bytes written; read, for each one | 6.50; 6.36 | 5.54; 4.44 | 5.7; 4.7 |
| Disk operations a GB, with scrubbing | 9,100, 9,000 | 5,050, 4,960 | |
| Share of 700 hard disks at 4 GB/s, extrapolated | 76.4%, 76.0% | 52.7%, 52.4% | 55% |

So CPU is 0.78 of the release's. It would be 0.59 of the 24, but that figure came from another script, with a profiler attached, and is no fair comparison.
A first seal is dearer than before, since it must touch 3 GB of [fresh pages](sealing-in-memory.md).

Of the disks' 52%, copies take 14, sealing 16, merging 16 and scrubbing 7. An operation is a system call that moved blocks, for each 4 MiB, and a sync counts twice. Each is taken to seek. No hard disk was timed.

## Where the rest goes

These are rounded from `perf` profiles of several runs.

| Work | CPU s a GB | Roofline |
| --- | --- | --- |
| TLS and TCP: 2.5 hops to save, 1.2 to seal, 2.1 to merge | 4.3 | 3.4 |
| Indexing, decoding, cubes, block sums and the proof | 3.9 | 3.9 |
| Checksums, digests and parity | 1.0 | 0.7 |
| Python, of which a third is heartbeats and the gateway | 1.9 | |
| Waking threads, direct transfers, `malloc` | 1.5 | |
| Fresh pages | 0.3 to 1.8 | |
| Copies outside TLS | 0.5 | |

## What each change gave

They were not timed one at a time. These are the profiles' shares before and after, so a difference under 0.2 means nothing.

| Change | What fell, in CPU s a GB |
| --- | --- |
| Large fields are read past the page cache | Cached reads in a seal, from 1.2 to 0.01 |
| Old shards are read past the page cache | Cached reads in a merge, from 0.68 to 0.03 |
| A merge reads 2 MiB, four stripes a call, with one Python pass for all chunks | Python from 3.7 to 1.2, and waking threads from 1.25 to 0.6 |
| A cube is copied once | Copies in a merge, from 1.2 to 0.6 |
| Reads of 4 MiB, and shards sent 16 MiB at a time | Python in a merge from 1.2 to 0.9, and waking from 0.6 to 0.3 |
| The 32 replaced stripes share their checks of the new one | Reads in a merge, from 1,239 a GB to 910. Those checks and the deletions had taken 0.4 |
| Checksums are read once for 16 MiB of a shard | A scrub, from 1.0 and 840 reads to 0.5 and 530 |

## What failed

| Try | Result |
| --- | --- |
| [A bit writer without branches](write-cpu/branchless-bit-writer.patch), since writing is a third of coding a cube | Coding took 1.45 and 1.44, against 1.37 and 1.51. We had blamed mispredictions, but it has as many instructions to get through |
| [Coding into the caller's buffer](write-cpu/one-copy-fewer.patch) | Timed with the row above, and no better |
| Slabs of 6 or 2 MB for 24, to stay in the cache | A build took 3.69 and 4.23, against 3.88 |
| [Waking a receiver only for 1 MiB](write-cpu/fewer-wake-ups.patch) | A hop took 0.72 against 0.70, in four runs each |
| [One TLS record at a time through OpenSSL's buffers](write-cpu/a-record-at-a-time.patch) | 0.61 against 0.65, in eight runs that ranged from 0.52 to 0.75. It may be worth a quiet machine |

## What half would take

The first two rows of the table of costs are already 8.2. Half therefore needs fewer hops or less coding, and not only less overhead.
If each data shard's node merged its own region, a merge would take 1.2 hops for 2.1. That ties a deep stripe to the disks of its shallow ones, which hard disks cannot afford.
Keeping the index's decoded values would save 0.4, but not for the hour in which a layer fills.
