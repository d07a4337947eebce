# 2080. Zeroed message passes as padding

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** One 3 kB message of three is zeros. `cubelake ingest` exits with 0 and no warning, and `param=all` is whole with two fields. The manual allows it.

**Cause.** By reading: `Gap.fault` in `grib/messages/gaps.py` takes any run of zeros up to 32 KiB for padding, wherever it ends.

**Fix.** None has been tried.

**Tests.** `test_a_zeroed_message_is_no_padding` in `tests/cf/test_values_of_real_files.py` is expected to fail.
