# 1819. Saving stops at an unreadable shard

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** One of four shards that were kept aside gave a read error, and `cleanup --save` on another node saved nothing.

**Cause.** Reading a header had begun to raise `OSError` for a failed read, which the search for shards did not expect.

**Fix.** Another disk's unreadable shard is passed over. If the disk's own cannot be read, the stripe is reported as not saved, since that shard says which history is meant.

**Cost.** None.

**Tests.** The two tests of an unreadable shard in `tests/node/test_saving.py`.
