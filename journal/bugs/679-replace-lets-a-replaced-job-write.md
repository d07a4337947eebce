# With `replace`, a replaced job writes on

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A job that named no attempt was replaced by attempt 2. It then sent other bytes
with `replace`, which hid the restart's fields. And a job whose first upload has `replace` joins no
attempt, so that even its plain uploads are accepted after a restart with `supersede`. The promise:
a job is in the attempt that was current when it first wrote that member, so a replaced job gets
`Conflict` even if it names none.

```sh
python -m checks.histories --real --calls 'ingest site=orca job=1; ingest site=orca attempt=2; ingest site=orca job=1 replace'
```

**Cause.** A correction was taken to be for whatever attempt is there. It was neither checked against
the job's attempt, nor recorded it.

**Fix.** It is judged as any other upload of the job.

**Cost.** To correct a restart that another job made, a connection that wrote the run before must
name the `attempt`, or connect anew. The refusal says so.

**Tests.** `test_a_replaced_job_is_kept_out_though_it_passes_replace` in
`tests/cluster/simulations/test_jobs.py`.
