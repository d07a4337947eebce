# A job that changes its own field with `supersede` hides its other files

**Status.** Open.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** A job sent two days with `supersede`, and then other bytes for one field of the first. That opened a further attempt, which hid the rest of what it had sent. The manual may be read to allow this. It was shown in the simulator only.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which `tests/simulations/test_model_histories.py` expects to fail.
