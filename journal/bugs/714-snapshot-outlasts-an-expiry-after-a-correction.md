# A snapshot gives fields past their expiry after a correction

**Status.** Open.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** One member's field was corrected with a later expiry. A snapshot then gave another member's fields of that time after their own expiry. The manual may be read to allow this, since it does not say whether a step has all members. It was shown in the simulator only.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which `tests/simulations/test_model_histories.py` expects to fail.
