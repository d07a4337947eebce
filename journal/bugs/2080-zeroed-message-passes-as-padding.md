# 2080. Zeroed message passes as padding

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** One 3 kB message of three is zeros. `cubelake ingest` exits with 0 and no warning, and `param=all` is whole with two fields. The manual allows it.

**Cause.** `Gap.fault` in `grib/messages/gaps.py` takes any run of zeros up to 32 KiB for padding, wherever it ends.

**Fix.** Blank bytes that could hold a message must be shorter than a block and end with it, or be counted by their Fortran record. Blocks have 120 or 10,240 bytes, or a power of two, and count from the message or from the file's start.

**Cost.** Other padding needs `grib_copy`. A zeroed message that ends just where such a block does is byte for byte a padded file, and still passes.

**Tests.** `tests/grib/test_splitting.py`.
