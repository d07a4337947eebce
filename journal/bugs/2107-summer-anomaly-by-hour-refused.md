# 2107. Summer anomaly by hour refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `hour_of_day` with `month=6/7/8` is refused as incomplete. So is one by `day_of_year` over leap years and others.

**Cause.** `_in_every_year` in reductions/planning/periods.py does not know the selected months.

**Fix.** A baseline needs only its selected steps. See [the rule](../whole-periods.md).

**Cost.** None.

**Tests.** `test_a_baseline_needs_only_the_selected_months` in `tests/reductions/test_what_a_baseline_needs.py`.
