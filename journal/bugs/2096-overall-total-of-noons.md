# 2096. Overall total of noons

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The `overall-total` of a rate with `time=12` counts each noon for 24 hours, and with `time=9/12/15` each step for 3. Both are whole, and fewer hours give more rain.

**Cause.** `by_period` in reductions/planning/periods.py calls the period `all` whole whenever dates are given. `_stride` takes the smallest gap in the answer for a step's length.

**Fix.** In a total, a step keeps the length that its schedule gives it. The period `all` of a total is whole only if its steps are unbroken, or cover all hours of the day. See [the rule](../whole-periods.md).

**Cost.** An overall total or sum of some hours of several days needs `partial=True`.

**Tests.** `test_selected_hours_have_a_total_only_where_they_are_unbroken` in `tests/reductions/test_selected_times.py`.
