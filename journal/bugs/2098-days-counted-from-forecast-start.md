# 2098. Days counted from forecast start

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Periods such as `2d` of a running total count from the forecast's start, and not from the answer's first day as those of temperature do. `step=72/to/168` is incomplete, or with `whole_only` gives other days.

**Cause.** `_first_day` in reductions/planning/flows.py looks at the totals before they are subtracted.

**Fix.** The first day is found after running totals are subtracted. A first total that only leads up to that day gives no result.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_periods_of_a_running_total_count_from_the_answers_first_day` in `tests/reductions/test_selected_times.py`.
