# Tables in memory

## The problem

A deep stripe of [cubes](cubes.md) has 1.6 million chunks. Each of its 13 nodes held every chunk's length in 4 bytes, and a start for every
16th: 7 MB for a shard of 10 GB, or 700 MB a TB. A node of 150 TB would have needed 100 GB. The limit is 40 MB a TB, and a point must not pay
a disk read for it, since it has only 100.

## Options

A chunk has 32 to 64 kB, so 40 MB a TB is 1.3 to 2.6 bytes a chunk, with everything else in the head. The figures here are arithmetic,
for the smallest chunks, with 10 of 13 shards holding data.

| Option | MB a TB | Why not |
| --- | --- | --- |
| Only the own shard's lengths, as they were | 115 | Too much |
| The same in 2 bytes | 55 | Too much, and a chunk of 24-bit fields passes 64 kB |
| Exact lengths, coded as differences | 45 | A length has 12 or 13 bits that nothing predicts |
| Starts to the nearest 256 bytes, and a search for the first run's checksum | 33 | One step of a whole field would search 1.6 million times |
| A table on disk | 0 | Twice the reads |
| **Chunks padded to 64 bytes, and coded as differences** | 33 | It takes 0.07% more disk |

Keeping the stored head and dropping the others' part after opening would have been less work. But with a node lost, each of a point's
86 stripes would then read and decode its whole head again. So the head stores the table as memory holds it, in sections of 1,024 chunks with
a checksum each. A read of another shard costs one more kilobyte from the node's own file, and those of all stripes are asked of the disk
together. If that part of the file is damaged, the fields count as absent, and the gateway asks another node.

## Result

Heads of a ring grid of 50 million cells, with made-up lengths whose neighbours differ by a twentieth, as the mean of 10+3 shards.
`tests/sealed/test_chunk_table.py` makes them, and checks the count against what Python allocates. The old figure is 4.5 bytes a chunk.

| Field | Steps | Shard, GB | Before, MB a TB | After | A data shard, kB | Opening, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 35 MB | 1,024 | 3.7 | 1,000 | 32 | 138 | 0.4 |
| 51 MB, the worst case | 1,024 | 5.3 | 1,360 | 35 | 223 | 0.3 |
| 100 MB | 1,024 | 10.4 | 700 | 20 | 255 | 0.3 |
| 100 MB | 32 | 0.33 | 810 | 46 | 17 | 0.2 |
| 61 MB | 32 | 0.20 | 1,320 | 71 | 16 | 0.2 |

- Shallow stripes miss the limit, as 5 kB of Python's objects weigh on a small shard. They are at most the last 1,024 steps of running simulations.
- Stripes of one grid share one tile table, of up to 40 kB, which is not counted.
- 15,000 deep shards take 3 GB. Open shards may now take half of the process's limit of files, not an eighth. The unit that `cubelake` writes allows a million.
- A head of records is stored as before, and is held whole, but packed in the same way.
- A shard's first use still reads its head, which is 2 MB. A starting node opens its shards in the background, the newest first.
