# 2094. Noon spell of means is one

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** With `time=12`, the longest spell of 31 warm noons is 1 if the fields are 3-hourly means. Of instants it is 31.

**Cause.** `by_period` in reductions/planning/periods.py lets the selected hours follow each other only for instants. `_lengths` gives other fields their own length.

**Fix.** Selected hours share their day, whether they are instants, means or an earlier stage's results. Degree days and windows had the same fault. See [the rule](../whole-periods.md).

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_noon_means_stand_for_their_days` in `tests/reductions/test_selected_times.py`.
