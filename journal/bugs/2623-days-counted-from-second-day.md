# 2623. Periods of daily totals counted from the second day

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** With `step=24/to/72` of six-hourly running rain, `daily-total/3d-total` began on the wrong day and was `Incomplete`.

**Cause.** The first day was found by subtracting the totals without the first stage's periods, which dropped a first total that the daily stage keeps.

**Fix.** It is found with the first stage's own periods, unless those depend on it.

**Cost.** None.

**Tests.** `test_periods_of_days_count_from_the_first_daily_total` in `tests/reductions/test_selected_times.py`.
