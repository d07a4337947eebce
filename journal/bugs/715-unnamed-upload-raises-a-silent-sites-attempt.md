# An upload with no number raises the attempt of a silent site's step

**Status.** Open.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** While the only site that had a step was cut off, the step was sent again elsewhere with no number. Its receipt named the run's higher attempt, though a step that has fields is to keep its own. It was shown in the simulator only.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which `tests/simulations/test_model_histories.py` expects to fail.
