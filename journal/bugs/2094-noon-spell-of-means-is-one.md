# 2094. Noon spell of means is one

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** With `time=12`, the longest spell of 31 warm noons is 1 if the fields are 3-hourly means. Of instants it is 31.

**Cause.** By reading: `by_period` in reductions/planning/periods.py lets the selected hours follow each other only for instants. `_lengths` gives other fields their own length.

**Fix.** None has been tried.

**Tests.** `test_the_noons_of_means_make_a_spell` in `tests/reductions/test_selected_times.py` is expected to fail.
