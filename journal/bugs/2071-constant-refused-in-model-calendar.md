# 2071. Constant refused in model calendar

**Status.** Open.

**Found by.** A model testing the rules across sites.

**How it showed.** Raw output has a file of daily values in `noleap`, and one with the orography, which has no time. Ingesting the folder gets `Conflict`, since the run "would have steps in proleptic_gregorian and in noleap".

**Cause.** By reading: `gateway/writing/committing/calendars.py`, `by_calendar`, takes a constant for a Gregorian step.

**Fix.** None has been tried.

**Tests.** `test_a_constant_is_saved_beside_any_calendar` in `tests/cf/test_times_of_real_files.py` is expected to fail.
