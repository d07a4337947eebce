# 1816. Repair drops the expired fields of a long read

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** Fields expired during a download, and their three disks were replaced in turn. It failed after 28 of 160 fields.

**Cause.** Repair copied only live fields.

**Fix.** While an older request runs, a new holder also gets the expired fields that are left, and frees them afterwards.

**Cost.** One more call to each holder when a partly expired volume moves.

**Tests.** `test_a_slow_reader_outlasts_expiry_and_a_drain` in `tests/cluster/upkeep/test_expiry.py`.
