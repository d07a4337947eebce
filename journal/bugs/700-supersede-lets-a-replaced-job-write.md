# With `supersede` and no number, a replaced job writes on

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A job opened an attempt, and a second job replaced it. The first then sent, again
with `supersede`, a day that only the second had written, and was not refused. A replaced job can
also add a variable to its restart's steps in this way. The promise: a job's later calls stay in its
attempt unless they change one of its own fields, so a replaced job gets `Conflict` even if it names
none.

```sh
python -m checks.histories --real --calls 'ingest site=orca; ingest days=3 site=orca job=1 supersede; ingest days=2/3 site=orca job=2 supersede; ingest days=2 site=orca job=1 supersede'
```

**Cause.** A job whose steps had passed to a higher attempt was judged as if it had none, and so
could open another. An upload with `supersede` that only added variables also ignored the attempt
that its job remembered.

**Fix.** A job stays in its attempt, and is refused there, unless it changes a field that is still
its attempt's, or its running model goes back before its last step. Additions heed the remembered
attempt, as plain uploads do.

**Cost.** A `Lake` that was replaced, and is meant to restart from its restart's steps, must name an
attempt or connect anew. The refusal gives the number.

**Tests.** `test_a_replaced_job_is_kept_out_though_it_passes_supersede` and the test after it in
`tests/cluster/simulations/test_restarts_without_a_number.py`.
