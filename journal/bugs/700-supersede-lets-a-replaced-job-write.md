# With `supersede` and no number, a replaced job writes on

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A job opened an attempt, and a second job replaced it. The first then sent, again
with `supersede`, a day that only the second had written, and was not refused. A replaced job can
also add a variable to its restart's steps in this way. The promise: a job's later calls stay in its
attempt unless they change one of its own fields, so a replaced job gets `Conflict` even if it names
none.

```sh
python -m checks.histories --real --strict --calls 'ingest site=orca; ingest days=3 site=orca job=1 supersede; ingest days=2/3 site=orca job=2 supersede; ingest days=2 site=orca job=1 supersede'
```

**Cause.** Not traced.

**Fix.** None yet. Check the job's attempt before deciding whether the upload opens another.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
