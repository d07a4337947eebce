# 1953. `--follow` saves short steps

**Status.** Fixed.

**Found by.** A model that compared the manual with the promises.

**How it showed.** With `--fields 2`, a step of one field is saved if another step follows it.

**Cause.** Only last steps are counted.

**Fix.** A step with fewer fields than `--fields` is held back, unless `--smaller-step` names its size. A forecast's step 0 may lack the totals, means and extremes of its next step.
The first fix asked whether two neighbours on each side had the lacking variable. It saved steps of 2, 1, 2, 1 and 2 fields, which are byte for byte those of a model with two intervals, and held back sound ones ([2855](2855-follow-holds-the-last-forecasts-small-step.md)). It is deleted.

**Cost.** A model with two intervals needs the option. So do several simulations that follow each other in one pipe. A loss that leaves a step with a named size still needs a [declared schedule](../../docs/schedules.md) to be found. Without `--fields`, nothing is counted.

**Tests.** `test_a_smaller_step_is_saved_only_if_its_writer_has_named_its_size` and `test_each_forecast_of_a_pipe_may_begin_without_its_totals` in `tests/cli/test_following.py`.
