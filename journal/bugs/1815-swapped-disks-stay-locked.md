# 1815. Two disks that running nodes exchange stay locked

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** Both disks stayed down, since neither node let go of its old one.

**Cause.** SQLite deletes its write-ahead log by name when it closes. So a journal was left open for good if another disk's was in its place.

**Fix.** The node writes one page and interrupts the last checkpoint, after which SQLite closes and deletes nothing. Dropping only the lock was ruled out, since SQLite would reuse its stale index of the log if the disk came back.

**Cost.** None.

**Tests.** `test_a_journal_whose_folder_has_another_disk_is_unlocked_and_deletes_nothing` in `tests/catalog/test_belief.py`.
