# A change of grid halves an overall statistic, and both halves are called whole

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A run has 10 K for ten days on one grid, and 20 K for ten days on another. `overall-mean` of all twenty dates gave 10 and 20, each `whole`, in an answer that was not partial. The mean is 15. Trends and means by `calendar_month` are split in the same way, and only their bounds show it. A running total of 96 mm came as 48 and 96, which overlap. The manual says that a period is not whole if its grid changes, and a month is refused (T4). The release does the same.

**Cause.** Each grid is a series of its own. For `all` and the calendar periods, `by_period` and `_across_years` in `reductions/planning/periods.py` take a series' own first and last rows for the period's ends, and ask only whether any field is lacking.

**Fix.** A period `all`, or one of the calendar, is not whole if the series has fields on several grids at different times.

**Cost.** That holds under `gridspec=all` too, and for a join of runs on different grids. Ask for each grid's dates, or pass `partial`.

**Tests.** `tests/reductions/test_changing_series.py`.
