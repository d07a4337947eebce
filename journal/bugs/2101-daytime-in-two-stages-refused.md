# 2101. Daytime in two stages refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** With `time=9/to/17`, `3h-mean/daily-max` is refused for lack of the night.

**Cause.** By reading: `by_period` in reductions/planning/periods.py applies the selected hours only in the first stage.

**Fix.** None has been tried.

**Tests.** `test_selected_hours_hold_in_every_stage` in `tests/reductions/test_selected_times.py` is expected to fail.
