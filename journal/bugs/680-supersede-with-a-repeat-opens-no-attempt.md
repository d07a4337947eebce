# `supersede` opens no attempt if it repeats a step and adds later ones

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A restart sent its checkpoint's step unchanged and one new step, with
`supersede`. The receipt named the old attempt, so the old job is not kept out. Without the repeated
step, it opens the next attempt. The promise: `supersede` opens the next attempt unless the upload
only repeats fields or adds variables to steps that are there.

```sh
python -m checks.histories --real --strict --calls 'ingest days=1/2 site=orca; ingest days=2/3 site=orca supersede again'
```

**Cause.** Not traced.

**Fix.** None yet. Open an attempt whenever the upload has a step that is not there.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
