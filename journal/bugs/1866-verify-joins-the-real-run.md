# 1866. `verify` joins the real run

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** With one of the centre's own files as a sample, that run's subscribers heard a step again, and its requests were ambiguous for two hours.

**Cause.** Only the key `verify` set GRIB samples apart, and it is no part of a run's name.

**Fix.** Each sample also gets its own `model` and `expver`.

**Cost.** A sample with two fields that differ only in one of those keys is reported as a failure. A request that names neither key still finds the samples, as it would any other run.

**Tests.** `test_a_sample_of_a_saved_run_leaves_that_run_alone` in `tests/verify/test_verify.py`.
