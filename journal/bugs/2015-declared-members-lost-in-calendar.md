# 2015. Declared members lost in calendar

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A run in any calendar but the proleptic Gregorian, `standard` included, declares its members or levels in a schedule that has dates. A declared member that never arrived is then not missing: `number=all`, `levelist=all` and the ensemble mean are called whole, and `inferred` does not name the key either. No fault is needed.

**Cause.** By reading: `query/completeness/members.py`, `_declared_values` takes `request.base_bounds()` in the request's Gregorian days, which never meet a declaration's days in another calendar.

**Fix.** None has been tried.

**Tests.** `test_declared_members_are_due_in_any_calendar` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
