# 2099. Window refuses gap in running total

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** With one step of a running total withdrawn, a window gets `BadRequest`, also with `partial=True`. The step is not named.

**Cause.** `by_window` in reductions/planning/windows.py takes the difference across the gap for a step of another length.

**Fix.** Where fields are lacking, a step that is longer than the others is a gap, and no window holds it.

**Cost.** If a forecast lacks a field and its steps also widen, its partial answer has windows only of the shortest steps.

**Tests.** `test_no_window_crosses_a_gap_in_a_running_total` in `tests/reductions/test_selected_times.py`.
