# A field that was uploaded to two sites is announced wrongly

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** The same files were ingested at Orca and then at Lynx, and one day was withdrawn
at Orca alone. It stayed readable, but a subscriber heard that it was withdrawn, and then heard of
it again. It also hears of such a field again when the first site's expires. The promise: a
subscriber hears of a field once, and of its withdrawal when the last site has hidden it.

```sh
python -m checks.histories --real --strict --calls 'ingest site=orca; ingest site=lynx again; withdraw days=3 site=orca'
```

**Cause.** Not traced. With `copy` in place of the second upload, the events are right, so the
second upload seems not to count as a copy.

**Fix.** None yet. Treat an upload of bytes that another site holds as a copy of them.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
