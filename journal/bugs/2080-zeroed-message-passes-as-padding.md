# 2080. Zeroed message passes as padding

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** One 3 kB message of three is zeros. `cubelake ingest` exits with 0 and no warning, and `param=all` is whole with two fields. The manual allows it.

**Cause.** `Gap.fault` in `grib/messages/gaps.py` takes any run of zeros up to 32 KiB for padding, wherever it ends.

**Fix.** One failed, and was undone. Padding had to end with a Fortran record, or a block of 120 or 10,240 bytes or a power of two. That refused sound files in fixed records of other lengths ([1910](1910-fixed-records-refused.md)). Also allowing equal strides between all messages has not been tried.

**Tests.** `test_a_zeroed_message_is_no_padding` in `tests/grib/test_splitting.py` is expected to fail.
