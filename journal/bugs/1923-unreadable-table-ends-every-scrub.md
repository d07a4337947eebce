# An unreadable table ends every scrub

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** One table gave EIO after a restart. The volume was copied elsewhere, but the bad copy stayed, and every pass of the disk's scrub ended at it.

**Cause.** The scrub caught no error of a volume, and a deletion had to read the table first.

**Fix.** The scrub reports the volume as damaged, and goes on. A copy whose table cannot be read is put aside whole.

**Cost.** Its expired fields stay for `keep_aside`.

**Tests.** `tests/node/test_read_errors.py`.
