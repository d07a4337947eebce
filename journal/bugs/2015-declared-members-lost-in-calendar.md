# 2015. Declared members lost in calendar

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A run in any calendar but the proleptic Gregorian, `standard` included, declares its members or levels in a schedule that has dates. A declared member that never arrived is then not missing: `number=all`, `levelist=all` and the ensemble mean are called whole, and `inferred` does not name the key either. No fault is needed.

**Cause.** `query/completeness/members.py`, `_declared_values` takes `request.base_bounds()` in the request's Gregorian days, which never meet a declaration's days in another calendar.

**Fix.** The request is put in each family's calendar before it is compared with the declarations.

**Cost.** None.

**Tests.** `test_declared_members_are_due_in_any_calendar` in `tests/query/test_what_is_named_is_due.py`.
