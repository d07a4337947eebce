# 2080. Zeroed message passes as padding

**Status.** Fixed. Open: a zeroed message that ends at a round length still passes as padding.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** One 3 kB message of three is zeros. `cubelake ingest` exits with 0 and no warning, and `param=all` is whole with two fields. The manual allows it.

**Cause.** `Gap.fault` in `grib/messages/gaps.py` takes any run of zeros up to 32 KiB for padding, wherever it ends.

**Fix.** 120 zeros or more are padding only if they end at a round length, or if the message before or after fills records of the same length, or if the file is one record (`grib/messages/padding.py`). No rule can catch the rest. A message, zeros up to byte 4,096 and another message are byte for byte what `cat` makes of a file in blocks and a plain one. Allowing only a few known blocks failed, and was undone: it refused sound files in fixed records of other lengths ([1910](1910-fixed-records-refused.md)).

**Cost.** A zeroed message that happens to end at a round length still passes, as does the second of two that differ in length. A file with other runs of zeros is refused until `grib_copy` removes them.

**Tests.** `test_a_zeroed_message_is_no_padding` and `test_records_may_have_any_length` in `tests/grib/test_splitting.py`.
