# 2097. Total of one step a day

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The monthly total of a 3-hourly rate with `step=12` rests on an eighth of the steps, and is called whole. With `time=12` it is not whole.

**Cause.** `_axes_between` in query/completeness/instants.py makes only the one step due, even for a total.

**Fix.** In a total, an instant lasts at most until its forecast's next step. A period that such steps do not fill is not whole. See [the rule](../whole-periods.md).

**Cost.** A total of every sixth step of an hourly rate needs `partial=True`, and is then that of those hours alone.

**Tests.** `test_a_total_of_some_steps_a_day_is_not_whole` in `tests/reductions/test_selected_times.py`.
