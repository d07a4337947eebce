# After steps that only go further, a running model's file hides the run's earlier steps

**Status.** Fixed. The last release had it, and the fix of [704](704-grown-file-hides-other-variables.md) left it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by** a model testing the fixes of attempts, with one job that sends steps and files.

**How it showed.** A job carried a run on from its last step with `lake.step(supersede=True)`, which
hid nothing. It then sent a file with a new variable for the whole run, also with `supersede`. All
the other variables of the earlier steps were hidden for good. A file that only repeated fields did
the same. The promise: `supersede` that changes no field and takes no variable back hides nothing (B1).

**Cause.** An attempt that `step` opened always counted as a restart, so each of the job's later
calls claimed every step from its first on.

**Fix.** From format 4 on, such an attempt is marked as only going further, as one that a file opens
is. Its next steps are still claimed without a look at the run's others.

**Cost.** While a site of the run is silent, such a job's additions get `Unavailable`, and so can its
first step of a further member, as a new job's would.

**Tests.** `test_a_running_models_file_hides_nothing_if_its_steps_only_went_further` and the test
after it in `tests/cluster/simulations/test_growing_files.py`. The reference model has the rule.
