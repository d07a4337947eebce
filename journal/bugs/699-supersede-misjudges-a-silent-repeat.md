# `supersede` takes a repeat of a silent site's fields for a restart, and hides a variable

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Orca had a run's first days, and Lynx its last. While Orca was cut off, one
variable's last two days were sent to Lynx again, unchanged, with `supersede` and no number. That
opened an attempt, which hid the other variable for good. With Orca there, it hides nothing. The
promise: if only a silent site of the run could tell whether an upload repeats fields, it gets
`Unavailable`.

```sh
python -m checks.histories --real --strict --calls 'ingest site=orca; ingest days=4 site=lynx attempt=1; cut site=orca; ingest params=167 days=3/4 site=lynx supersede again'
```

**Cause.** Not traced. The earlier day seems to count as a new field before its variable's last,
which is a restart, before the silent site is considered.

**Fix.** None yet. Refuse while a site that has had the run is silent, unless a field has changed.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
