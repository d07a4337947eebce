# 2097. Total of one step a day

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** The monthly total of a 3-hourly rate with `step=12` rests on an eighth of the steps, and is called whole. With `time=12` it is not whole.

**Cause.** By reading: `_axes_between` in query/completeness/instants.py makes only the one step due, even for a total.

**Fix.** None has been tried.

**Tests.** `test_a_total_of_one_step_a_day_is_not_whole` in `tests/reductions/test_selected_times.py` is expected to fail.
