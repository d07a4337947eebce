# 2099. Window refuses gap in running total

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** With one step of a running total withdrawn, a window gets `BadRequest`, also with `partial=True`. The step is not named.

**Cause.** By reading: `by_window` in reductions/planning/windows.py takes the difference across the gap for a step of another length.

**Fix.** None has been tried.

**Tests.** `test_a_window_lists_a_gap_in_a_running_total` in `tests/reductions/test_selected_times.py` is expected to fail.
