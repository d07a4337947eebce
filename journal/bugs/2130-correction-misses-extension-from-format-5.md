# 2130. Correction misses extension from format 5

**Status.** Fixed.

**Found by.** A model trying to break a fix.

**How it showed.** Two sites are closed across the upgrade. The one that returns first, at format 6, misses an extension made at format 5, so its correction expires early. Cursors also go back (seen once). 00f00b94 too (1742, 1743).

**Cause.** Format 5 keeps such changes with the account. A site that caught up fetched only backlogs, and then called its own whole.

**Fix.** It fetches both, in either format. A site that closed in format 5 also marks its backlogs as incomplete when it begins to return.

**Cost.** One more call to each site, for each site that is still closed.

**Tests.** `test_a_correction_has_an_extension_from_format_5` in `tests/compatibility/test_maintenance_across_an_upgrade.py`.
