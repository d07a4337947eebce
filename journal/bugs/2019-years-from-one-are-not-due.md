# 2019. Years from one are not due

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** A control run has only its year 3. `year=1/2/3`, `year=1/to/3` and `valid=0001-01-01/to/0003-12-31` return that year as a whole answer, and so does their `overall-mean`. The same range as `date`, or one from year 2, gets `Incomplete`. A range that ends in 9999 is cut short likewise.

**Cause.** A window marks an open end by the calendar's first or last second (`Window.is_closed` in `query/window.py`). So `_closed` (`query/completeness/valid_times.py`) takes the start of year 1 for `..`, and moves it to the first stored field.

**Fix.** A window notes which of those two seconds were given as dates (`Window.meant`). The first fix missed the shortcut for unbroken series, in `unbroken.py`.

**Cost.** None.

**Tests.** `test_years_are_due_from_year_one` in `tests/query/test_what_is_named_is_due.py`.
