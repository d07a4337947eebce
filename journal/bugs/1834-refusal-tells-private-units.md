# A refusal tells a private run's units and calendar

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** An outsider's dry run with a private run's keys got a `Conflict` that named them.

**Cause.** Units and calendars were compared before the owner was found.

**Fix.** `refuse_an_outsider` comes first.

**Cost.** None.

**Tests.** `test_an_outsider_is_told_neither_the_units_nor_the_calendar` in `tests/security/test_refused_uploads.py`.
