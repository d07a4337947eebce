# Limit: disks beyond the parity, operators, and GRIB itself

**Status:** no fix is possible within the lake.

**Found by** a model listing what the documents promise.

- **More lost disks than the manual allows.** With fewer shards left than a stripe has data shards, its bytes exist nowhere. The lake lists those fields
  as lost, and a lost catalog needs a rescue.
- **Operators are trusted, and disks are not encrypted.** Nodes decode values, so any key would have to be on the machine that holds the disk. Encrypting a
  disk against theft is the operating system's work.
- **GRIB has no checksum.** A bit that changed before ingest can leave another valid message, which cannot be told from one that was meant. From ingest
  on, every byte is under a checksum.

**In the manual:** [what the promises assume](../../docs/promises.md#what-no-lake-can-know).
