# 2841. `--follow` holds back each later forecast's step 0

**Status.** Fixed.

**Found by.** A model testing the fixes of input.

**How it showed.** A pipe had three research forecasts, each without precipitation at step 0. The command saved 38 of 42 fields, and failed.

**Cause.** The fix of 1953 compared a forecast's first step with the last steps of the one before.

**Fix.** The comparison begins anew when the step goes down. Nor does such a step count as a later neighbour. The first fix let it, so a step 0 without totals excused a half step before it.

**Cost.** A forecast of which only the last step lacks a variable on purpose has that step held back.

**Tests.** `test_each_forecast_of_a_pipe_may_begin_without_its_totals` and the test after it, in `tests/cli/test_following.py`.
