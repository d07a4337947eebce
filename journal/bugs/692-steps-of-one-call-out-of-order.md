# The steps of one call come out of order if another site has had one of them

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Lynx had day 2 of one variable, until it expired. Kestrel then saved days 1 and 2
of another, and a restart replaced day 2. A late subscriber got day 2, its withdrawal and its
replacement, and only then day 1, as a backfill. A `reinstate` of days that lie at two sites can
also bring the later day first. The promise: a subscriber gets each step in order.

```sh
python -m checks.histories --real --strict --calls 'ingest params=167 days=2 site=lynx expires=1; wait; ingest params=165 days=1/2 site=kestrel; ingest days=2 site=kestrel attempt=2'
```

**Cause.** Not traced. The step seems to take the place of the other site's earlier step of that
time.

**Fix.** None yet. Keep each site's own order when sites are merged.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
