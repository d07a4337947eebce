# 1152. A withdrawn variable is not due from its declared start

**Status.** Fixed.

**Found by.** Random histories, seed 82933.

**How it showed.** A variable was declared from day 2 and wholly withdrawn, and the rest of the run began on day 3. `all` did not list day 2.

**Cause.** The declared start was only looked at for a variable with a readable step.

**Fix.** It counts for every variable of a run that has one.

**Tests.** `test_a_withdrawn_variable_is_due_from_its_declared_start` in `tests/simulations/test_model_histories.py`.
