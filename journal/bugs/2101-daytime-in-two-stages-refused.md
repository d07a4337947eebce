# 2101. Daytime in two stages refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** With `time=9/to/17`, `3h-mean/daily-max` is refused for lack of the night.

**Cause.** `by_period` in reductions/planning/periods.py applies the selected hours only in the first stage.

**Fix.** Results keep the times of their stored fields. A later period is whole if no field is selected in the gaps between them. See [the rule](../whole-periods.md).

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_selected_hours_hold_through_all_stages` in `tests/reductions/test_selected_times.py`.
