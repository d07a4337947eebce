# A declared parameter's only step does not make the others due

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md): seed 10740.

**How it showed.** One parameter had days 1 and 2, and another only day 4. Both were declared daily.
The partial answer for `all` listed the second's gaps, but not day 4 of the first, which is called
whole if it is asked for alone. By the manual, only a field with no declared schedule is a constant.

**Cause.** `told` in `query/completeness/runs.py` leaves every variable with one live step out of its
run's span, whatever was declared.

**Fix.** A constant is an undeclared variable of which only one step was ever saved. Orography and other fixed surface fields stay out of the span even if a schedule covers them. See [What is due in any order](../due-in-any-order.md).

**Tests.** `test_the_only_step_of_a_declared_parameter_makes_the_others_due` and `test_the_last_step_that_is_left_of_a_series_is_no_constant` in `tests/query/test_one_judge.py`.
