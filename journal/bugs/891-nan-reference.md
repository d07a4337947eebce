# A NaN reference value reads as 0

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A field of a model that had blown up gave 0 K.

**Cause.** The lake copied ecCodes 2.50, which reads NaN and infinity as 0. Version 2.51.1 refuses NaN.

**Fix.** Such a field is refused.

**Cost.** One that is stored already still reads as before, and cannot be copied to another site.

**Tests.** `tests/client/test_doubtful_files.py`.
