# An identical rerun is withdrawn, announced and stored again

**Status.** Fixed in format 5. See [explicit attempts](../explicit-attempts.md).

**Found by.** A review of the manual, and then shown on real processes.

**How it showed.** Subscribers heard every step of a reproducible rerun as withdrawn, and then as new.

**Cause.** A claim hid its steps whatever their bytes.

**Fix.** A claim that repeats bytes raises their attempt, and hides nothing.

**Tests.** `test_a_rerun_hides_and_announces_only_what_differs` in `tests/cluster/simulations/test_jobs.py`.
