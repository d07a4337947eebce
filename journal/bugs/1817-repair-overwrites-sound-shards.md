# 1817. Repair overwrites sound shards after passing read errors

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** For 40 s, 30% of the reads of shards failed. No disk lost a byte, but 48 of 320 fields were lost for good.

**Cause.** One failed read of a head passed for a lost shard. Repair made it anew, with zeros for the blocks that it could not get just then, and renamed that over the sound file.

**Fix.** A draft's gaps are first filled from the file that it will replace. If a read of that file fails, it stays, and repair tries again later.

**Cost.** A shard is not made again on its own disk while it has an unreadable block that no other shard can supply.

**Tests.** `reads_that_fail_for_a_while_cost_no_shard_a_byte` in `tests/simulation/disk_scenes.py`.
