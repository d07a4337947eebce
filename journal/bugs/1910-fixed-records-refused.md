# 1910. Fixed records refused

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** GRIB in fixed records of 2,000 bytes, as Fortran's direct access writes them, was refused.

**Cause.** A fix of [2080](2080-zeroed-message-passes-as-padding.md) allowed padding only to blocks of a few known lengths.

**Fix.** That rule was undone.

**Cost.** 2080 needed another fix.

**Tests.** `test_messages_and_files_may_be_padded_to_a_block` in `tests/grib/test_splitting.py`.
