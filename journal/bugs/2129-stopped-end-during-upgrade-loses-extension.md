# 2129. Stopped end during upgrade loses extension

**Status.** Fixed.

**Found by.** A model trying to break a fix.

**How it showed.** In a rolling upgrade, an upgraded site at format 5 accepts `--end --stopped`, holds nothing, and loses a run that was extended for a year. 00f00b94 too (1740).

**Cause.** Format 5 has no record for a hold, and the call went on without one.

**Fix.** The call gets `Conflict` while the site is in format 5 and another is silent.

**Cost.** In format 5, a maintenance ends only once every site answers.

**Tests.** `test_an_extension_outlasts_a_stopped_end_in_format_5` in `tests/compatibility/test_maintenance_across_an_upgrade.py`.
