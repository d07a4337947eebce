# 1870. A position of format 2 is refused

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A consumer's stored position got `BadRequest` after the upgrade.

**Cause.** Its fourth member was dropped in format 3, and another kind of member later took that place.

**Fix.** A position of that shape is read without its fourth member.

**Cost.** None.

**Tests.** `tests/compatibility/test_earlier_releases.py`.
