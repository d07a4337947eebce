# A checksum all the way to the shard

**The problem.** Sealing proved its scratch file, and then read it again to make the shards. [One bit that flipped in between](bugs/920-flipped-bit-in-sealing.md) got fresh checksums and parity, and 32 fields were lost.

**The rule.** Bytes that have been on a disk or a network are checked before a new checksum is made of them. A process's own memory is trusted.

| Stretch | What covers it |
| --- | --- |
| Copies to the builder | Each message's digest, in the proof |
| The scratch file, in sealing, merging and a change of code | An XXH3 of each chunk, and of at most 64 KiB, kept in memory. **New** |
| The builder to a shard's disk | The blocks' checksums, made by the sender and read back from the disk |
| Old shards to a merge | Each run's CRC |
| Shards to a repair or a change of code | The blocks' checksums at the source, and then a digest of the reply. **New** |
| A fetched head | Its stripe's mark. **New** |

**The options for the scratch file.** Only the first was built.

1. Checksum each part as it is appended, and check every read. It needs no further disk read, and it replaced two special checks, of run tables and of a merge's notes.
2. Read the body once more before the proof, for checksums in the shards' own blocks. That is one more read of every byte on disks that are already the limit.
3. Prove the finished shards in place of the scratch file. That would cover memory too, but sends every byte over the network again.

**The cost.** `sealed.build` and one read of its body were timed on 238e1e2e and 6b1084aa in turn, three times each, on an idle VM of 32 AMD EPYC cores. The fields were synthetic, in 16-bit CCSDS.

| CPU seconds a GB | Before | After |
| --- | --- | --- |
| 32 fields of 3 million cells | 7.38, 7.32, 7.11 | 7.98, 8.25, 8.05 |
| 2,048 fields of 3,072 cells | 20.8, 19.4, 19.5 | 20.8, 21.0, 21.8 |

That is 0.7 s a GB, or a tenth of this stage. We had guessed 0.1 s from the hash's speed. The rest is probably the Python loop over small chunks, which we did not profile. Sealing in memory would need none of it.
