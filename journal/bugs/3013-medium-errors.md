# 3013. A bad sector passed for a healthy disk

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A probe that failed with ENODATA counted as passed. The error was imitated.

**Cause.** The probe, the scrub, direct reads and deletion knew only EIO.

**Fix.** They share one list of the errors by which Linux and its file systems report damage.

**Cost.** None.

**Tests.** `tests/node/test_failing_disks.py` and `tests/node/test_read_errors.py`.
