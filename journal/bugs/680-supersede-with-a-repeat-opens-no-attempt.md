# `supersede` opens no attempt if it repeats a step and adds later ones

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A restart sent its checkpoint's step unchanged and one new step, with
`supersede`. The receipt named the old attempt, so the old job is not kept out. Without the repeated
step, it opens the next attempt. The promise: `supersede` opens the next attempt unless the upload
only repeats fields or adds variables to steps that are there.

```sh
python -m checks.histories --real --calls 'ingest days=1/2 site=orca; ingest days=2/3 site=orca supersede again'
```

**Cause.** The upload counted as an addition, since its first step was not past the run's last.

**Fix.** If all of an upload's new fields follow the last readable step of its members, it opens an
attempt from the first of them. That keeps the old job out, and hides nothing. Opening it from the
repeated step would have hidden the other variables of a run whose files grow, which the last
release left alone. The same rule covers [672](672-withdrawn-member-is-not-restarted.md).

**Cost.** None beyond that of 672.

**Tests.** `test_a_restart_that_only_goes_further_keeps_the_old_job_out` in
`tests/cluster/simulations/test_jobs.py`.
