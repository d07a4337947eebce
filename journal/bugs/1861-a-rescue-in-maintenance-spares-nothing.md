# 1861. A rescue in maintenance spares no step

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The rescued catalog had the site in maintenance. The rescue promised three days in which to repeat an extension, but every step was deleted by its old expiry as the maintenance ended.

**Cause.** The rescue applied its records through the ordinary rules, which turn an extension down at a closed site.

**Fix.** The rescue lifts the maintenance while it applies all its records, and then puts it back. So none can be turned down for that reason.

**Cost.** None.

**Tests.** `tests/cluster/failures/test_writing_after_a_rescue.py`.
