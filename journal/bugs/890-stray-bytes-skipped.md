# An error page or a compressed member between messages is skipped

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A step lacked the variable for which a server had sent an XML error. A tar with two bzip2 members gave two days of four. Both were called whole.

**Cause.** The splitter skipped any bytes that held no message's end.

**Fix.** Only padding, bulletin headers and record markers are skipped. A tar is read by its headers.

**Cost.** Free text beside messages is refused.

**Tests.** `tests/grib/test_splitting.py`.
