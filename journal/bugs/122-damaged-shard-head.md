# A damaged shard head dropped fields from an answer

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** With 4 KiB of one head bad, 57 of 60 answers for a large area had no values and nothing missing. Statistics failed, and status showed no damage.

**Cause.** The kernel calls fields absent when it cannot read their part of the head. The path for large areas passed on only those that it called damaged, so no other node was asked. It would also have dropped the damaged fields of a layer that was partly served. The decoder of whole fields made the same mistake, as a sweep over the head then showed: it returned rows that it had never filled, and the download failed.

**Fix.** If any field of a layer is absent or damaged in any window, the whole layer is handed back, and a window that cannot be decoded goes to another node. A node that finds fields absent from a shard rereads its head, so repair hears of the damage.

**Cost.** None for a sound read.

**Tests.** `test_with_a_damaged_head_each_field_is_served_or_handed_back` in `tests/sealed/test_chunk_table.py`.
