# 2071. Constant refused in model calendar

**Status.** Fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model testing the rules across sites.

**How it showed.** Raw output has a file of daily values in `noleap`, and one with the orography, which has no time. Ingesting the folder gets `Conflict`, since the run "would have steps in proleptic_gregorian and in noleap".

**Cause.** `gateway/writing/committing/calendars.py`, `by_calendar`, takes a constant for a Gregorian step.

**Fix.** A file of constants is read after the call's other files, and takes the calendar of its run. If the call has none of them, the client looks the run up in the lake. Leaving constants out of the gateway's check was not built, since a stream's steps would then lie in two calendars.

**Cost.** One listing for each run whose constants come by themselves. Constants that were saved first without a calendar must be withdrawn before the run can follow.

**Tests.** `test_a_constant_takes_the_calendar_of_its_run` and `test_a_constant_may_follow_its_run_by_itself` in `tests/cf/test_ordinary_files.py`.
