# 2129. Stopped end during upgrade loses extension

**Status.** Open.

**Found by.** A model trying to break a fix.

**How it showed.** In a rolling upgrade, an upgraded site at format 5 accepts `--end --stopped`, holds nothing, and loses a run that was extended for a year. 00f00b94 too (1740).

**Cause.** By reading: `Returner.take_over` returns early below format 6, and the call is not refused.

**Fix.** None has been tried.

**Tests.** `test_an_extension_outlasts_a_stopped_end_in_format_5` in `tests/compatibility/test_maintenance_across_an_upgrade.py` is expected to fail.
