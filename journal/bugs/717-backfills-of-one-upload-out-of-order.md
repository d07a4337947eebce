# The backfills of one upload come out of order

**Status.** Open.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** One upload replaced steps at several sites. A late subscriber got its backfills in another order than their times. It was shown in the simulator only.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which `tests/simulations/test_model_histories.py` expects to fail.
