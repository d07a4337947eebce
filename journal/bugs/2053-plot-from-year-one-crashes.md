# 2053. Plot from year one crashes

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The plot of a Gregorian run that begins in the year 1 fails with Matplotlib's ValueError.

**Cause.** `_lines` in client/export/plot.py lets the axis's margin reach into the year 0.

**Fix.** Times near either end of Matplotlib's dates are drawn along years, as those of other calendars are.

**Cost.** None.

**Tests.** `test_a_run_from_year_one_is_plotted` in `tests/client/test_every_format_agrees.py`.
