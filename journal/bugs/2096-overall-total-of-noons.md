# 2096. Overall total of noons

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** The `overall-total` of a rate with `time=12` counts each noon for 24 hours, and with `time=9/12/15` each step for 3. Both are whole, and fewer hours give more rain.

**Cause.** By reading: `by_period` in reductions/planning/periods.py calls the period `all` whole whenever dates are given. `_stride` takes the smallest gap in the answer for a step's length.

**Fix.** None has been tried.

**Tests.** `test_a_total_of_noons_is_not_a_whole_total` in `tests/reductions/test_selected_times.py` is expected to fail.
