# A partial answer leaves out the gaps of a variable that begins later than another

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** One parameter had days 1, 3 and 4. The other's day 1 was withdrawn, and its days
3 and 4 were at two sites. The answer for `all` was partial, and listed the first parameter's gaps,
but none of the second's. With those days at one site, it lists them. The promise: whatever is asked
for and not delivered is listed, and a parameter is due as early as the run's others.

```sh
python -m checks.histories --real --strict --calls 'ingest members=1 days=1 site=lynx; withdraw members=1 params=167 days=1; ingest days=3/4 site=orca; ingest params=167 days=3/4 site=lynx again'
```

**Cause.** Not traced.

**Fix.** None yet. Give the variables of a run the same span, whichever sites hold them.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
