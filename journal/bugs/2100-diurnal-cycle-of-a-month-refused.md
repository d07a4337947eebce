# 2100. Diurnal cycle of a month refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** `hour-of-day-mean` with `month=1, date=all` is refused as incomplete.

**Cause.** By reading: `_pooled` in reductions/planning/periods.py wants the hours of months that were not selected.

**Fix.** None has been tried.

**Tests.** `test_one_month_has_a_diurnal_cycle` in `tests/reductions/test_selected_times.py` is expected to fail.
