# `supersede` that repeats some fields and adds others hides acknowledged variables

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** One variable lacked a day that another had. Its file was sent again whole, with
`supersede` and no number. It repeated two fields unchanged, and added the third to a step that was
there. That opened an attempt, which hid the other variable for good. The promise: `supersede` opens
no attempt if the upload only repeats fields or adds variables to steps that are there.

```sh
python -m checks.histories --real --strict --calls 'ingest params=165 days=1/3 site=orca; ingest params=167 days=1/2 site=orca; ingest params=165 days=1/2/3 site=orca supersede again'
```

**Cause.** Not traced. A new field of a variable that the run already has seems to count as a
restart.

**Fix.** None yet. Ask only whether the member has that step.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
