# 2098. Days counted from forecast start

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** Periods such as `2d` of a running total count from the forecast's start, and not from the answer's first day as those of temperature do. `step=72/to/168` is incomplete, or with `whole_only` gives other days.

**Cause.** By reading: `_first_day` in reductions/planning/flows.py looks at the totals before they are subtracted.

**Fix.** None has been tried.

**Tests.** `test_days_count_from_the_answer_s_first` in `tests/reductions/test_selected_times.py` is expected to fail.
