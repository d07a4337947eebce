# 1311. A closed site's version from behind a cut holds back events

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seeds 163188, 163984 and 170073.

**How it showed.** Both sides of a cut saved a step, and one of them went into maintenance. A restart hid the step, and a subscriber was not told during the maintenance. After a higher attempt's upload, it got `Unavailable`, though another site had had the same bytes.

**Cause.** One attempt's withdrawal stood for the copies of a version, but not for another version with the same bytes. So the subscriber waited for the closed site's log.

**Fix.** It stands for all versions that are known to have the same bytes. A site no longer notes that two are equal once an attempt has hidden its own, since subscribers may have passed over one as a rival. [Another rule lost](../maintenance.md#subscribers).

**Tests.** `tests/simulations/test_rivals_in_maintenance.py`.
