# With `replace`, a replaced job writes on

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A job that named no attempt was replaced by attempt 2. It then sent other bytes
with `replace`, which hid the restart's fields. And a job whose first upload has `replace` joins no
attempt, so that even its plain uploads are accepted after a restart with `supersede`. The promise:
a job is in the attempt that was current when it first wrote that member, so a replaced job gets
`Conflict` even if it names none.

```sh
python -m checks.histories --real --strict --calls 'ingest site=orca job=1; ingest site=orca attempt=2; ingest site=orca job=1 replace'
```

**Cause.** Not traced. An upload with `replace` seems neither to be checked against the job's
attempt nor to record it.

**Fix.** None yet. Judge it as any other upload of the job, or else say in the manual that a
correction belongs to no job.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
