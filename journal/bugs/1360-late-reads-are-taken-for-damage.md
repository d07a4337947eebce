# 1360. A read that runs out of time is taken for damage

**Status:** fixed.

**Found by** a trial on [held disks](../the-whole-load.md#hard-disks). Its logs are gone, so the cause was found by reading the code, and is the likely one only.

**How it showed.** Overloaded nodes logged "fields of a read are absent or damaged here" 37 times, though nothing was missing.

**Cause.** When too few of a stripe's nodes answered in time, the gatherer gave zeros, and those failed their checksums. The read then asked for the same bytes three more times as doubted ones.
Each time, up to 13 late disks dropped those blocks from the page cache and read them again with their checksums. The reply did say that it was unsure, so the gateway counted no loss, and no repair began.

**Fix.** A user's read does not ask again for bytes that never came, and the gateway tries another node as before. The log says "need nodes that did not answer in time".

**Test.** `test_bytes_that_did_not_come_in_time_are_not_checked_for_damage` in `tests/node/test_gathering.py`.
