# 2100. Diurnal cycle of a month refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** `hour-of-day-mean` with `month=1, date=all` is refused as incomplete.

**Cause.** `_pooled` in reductions/planning/periods.py wants the hours of months that were not selected.

**Fix.** Only periods in the selected months are due. See [the rule](../whole-periods.md).

**Cost.** None.

**Tests.** `test_a_month_of_all_years_has_a_diurnal_cycle` in `tests/reductions/test_selected_times.py`.
