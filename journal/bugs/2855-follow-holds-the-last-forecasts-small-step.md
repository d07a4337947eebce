# 2855. `--follow` holds back a very short forecast's small step

**Status.** Fixed.

**Found by.** A model testing the fixes of requests.

**How it showed.** Three forecasts had steps 0, 3 and 6, and a six-hourly variable. The last one's step 3 went into a file, and the command failed. Version 0.4 saved it.

**Cause.** By the fix of 1953, a smaller step needs a neighbour that lacks the same variable, and that forecast has none.

**Fix.** Neighbours no longer judge a step. Its writer names the smaller size by `--smaller-step` ([1953](1953-follow-saves-short-steps.md)).

**Cost.** That option.

**Tests.** `test_the_last_forecast_may_have_the_small_steps_of_the_others` in `tests/cli/test_following.py`.
