# A snapshot loses fields that a new attempt took unchanged

**Status.** Open.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** A new attempt sent fields again unchanged, with a later expiry. An older snapshot lost them at their first expiry, though they were still readable. It was shown in the simulator only.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which `tests/simulations/test_model_histories.py` expects to fail.
