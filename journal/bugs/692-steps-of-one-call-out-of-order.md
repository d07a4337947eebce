# The steps of one call come out of order if another site has had one of them

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Lynx had day 2 of one variable, until it expired. Kestrel then saved days 1 and 2
of another, and a restart replaced day 2. A late subscriber got day 2, its withdrawal and its
replacement, and only then day 1, as a backfill. A `reinstate` of days that lie at two sites can
also bring the later day first. The promise: a subscriber gets each step in order.

```sh
python -m checks.histories --real --calls 'ingest params=167 days=2 site=lynx expires=1; wait; ingest params=165 days=1/2 site=kestrel; ingest days=2 site=kestrel attempt=2'
```

**Cause.** One log's change waited for another's of the same step, which was then brought forward
past the earlier steps of its own log.

**Fix.** Those earlier steps go first, unless they wait for something themselves. The `reinstate`
case had no history of its own, and was not tried.

**Cost.** One history in 300, with the same bytes sent to a second site behind a cut, is now out of order and was not before.

**Tests.** `tests/simulations/test_model_histories.py` plays the history above.
