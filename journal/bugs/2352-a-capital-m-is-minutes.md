# A capital M is read as minutes

**Status.** Fixed.

**Found by.** A model testing the writers' clients.

**How it showed.** A step saved with `expires="6M"` expired after six minutes, though `1Y` is a year.

**Cause.** Durations ignore case, and `m` is minutes.

**Fix.** A capital `M` as a unit is refused in lifetimes, schedules, steps, periods, `timespan` and `by`.

**Cost.** A program that wrote `30M` for minutes must write `30m`. A mirror that was ordered with such a lifetime must be ordered again, since its copies are refused.

**Tests.** `tests/query/test_capital_m.py`.
