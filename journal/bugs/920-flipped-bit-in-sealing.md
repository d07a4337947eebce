# A bit that flips during sealing or repair loses fields

**Status.** Fixed.

**Found by** a model reviewing the write path, which flipped one bit of the scratch file after the proof.

**How it showed.** The copies were deleted, all 32 fields of the layer were refused, and status showed no loss.

**Cause.** The body was read again from the scratch file with no check, and the shards' checksums and parity were computed from what was read.
Reading the code showed two more such gaps. Blocks that a node had checked travelled unchecked to a repair or a change of code, and so did a stripe's head.

**Fix.** The scratch file keeps a checksum in memory for all that is appended, and every read checks it. A checked read of a shard comes with a digest, and a fetched head must have its stripe's mark.
[The design](../checksums-in-sealing.md) has the other options.

**Cost.** The body is hashed three more times. The digest between nodes begins with format 5.

**Tests.** `tests/gateway/sealing/test_flipped_bits.py`.
