# 1043. A node on a full disk falls silent, and the site advises emptying it

**Status.** Fixed.

**Found by.** `test_a_site_without_room_for_an_empty_file_asks_for_room_and_not_for_empty_nodes`, once in a full run and never by itself.

**Cause.** A journal that failed to open kept its connection, and so its lock, until Python collected the exception. Each later heartbeat waited 5 s for that lock. So the node seemed dead and not full.

**Fix.** The connection is closed at once.

**Tests.** `test_a_journal_that_fails_to_open_leaves_no_lock` in `tests/catalog/test_belief.py`.
