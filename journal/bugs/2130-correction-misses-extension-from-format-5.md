# 2130. Correction misses extension from format 5

**Status.** Open.

**Found by.** A model trying to break a fix.

**How it showed.** Two sites are closed across the upgrade. The one that returns first, at format 6, misses an extension made at format 5, so its correction expires early. Cursors also go back (seen once). 00f00b94 too (1742, 1743).

**Cause.** By reading: `FetchBacklogs` leaves out `Account.deferred`, yet `catch_up` calls the result whole.

**Fix.** None has been tried.

**Tests.** `test_a_correction_has_an_extension_from_format_5` in `tests/compatibility/test_maintenance_across_an_upgrade.py` is expected to fail.
