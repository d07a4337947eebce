# 2080. Zeroed message passes as padding

**Status.** Fixed, as far as the bytes can show it. The rest [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model reproducing earlier suspicions.

**How it showed.** One 3 kB message of three is zeros. `cubelake ingest` exits with 0 and no warning, and `param=all` is whole with two fields. The manual allows it.

**Cause.** `Gap.fault` in `grib/messages/gaps.py` takes any run of zeros up to 32 KiB for padding, wherever it ends.

**Fix.** 120 zeros or more are padding only if the message before or after fills records of the same length, or if the file is one record, or if they end at a round length and the rest of the file has a round length too (`grib/messages/padding.py`).
Allowing only a few known blocks failed, and was undone: it refused sound files in fixed records of other lengths ([1910](1910-fixed-records-refused.md)).

**Cost.** A zeroed last message that ends at a round length is byte for byte a file in blocks, and passes. So does an earlier one if both lengths are round by chance, and the second of two that differ in length. What `cat` makes of a file in blocks and a plain one is refused until `grib_copy` removes the zeros.

**Tests.** `test_a_zeroed_message_is_no_padding`, `test_a_zeroed_message_that_ends_at_a_round_length_is_no_padding` and `test_records_may_have_any_length` in `tests/grib/test_splitting.py`.
