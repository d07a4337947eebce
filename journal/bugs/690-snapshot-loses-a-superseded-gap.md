# A snapshot loses the gap of a superseded field

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A higher attempt wrote one variable of a step, which hid the other. The answer
for `all` was partial, and listed that field as `superseded`. The other variable was then corrected.
With the first answer's snapshot, the same fields now came as a whole answer. The promise: `as_of`
gives the same answer as before, and none is silently incomplete.

```sh
python -m checks.histories --real --calls 'ingest members=2 params=167 days=2/3 site=lynx; step members=2 params=165 days=2 site=lynx attempt=4; ingest members=2 params=167 days=1/2/3 site=lynx replace'
```

**Cause.** That of [684](684-snapshot-forgets-a-superseded-gap.md): the variable's schedule was
worked out again without its superseded steps.

**Fix** and **Cost.** See that page.

**Tests.** `tests/simulations/test_model_histories.py` no longer excuses it.
