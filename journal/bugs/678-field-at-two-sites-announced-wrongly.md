# A field that was uploaded to two sites is announced wrongly

**Status.** Partly fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** The same files were ingested at Orca and then at Lynx, and one day was withdrawn
at Orca alone. It stayed readable, but a subscriber heard that it was withdrawn, and then heard of
it again. It also hears of such a field again when the first site's expires. The promise: a
subscriber hears of a field once, and of its withdrawal when the last site has hidden it.

```sh
python -m checks.histories --real --strict --calls 'ingest site=orca; ingest site=lynx again; withdraw days=3 site=orca'
```

**Cause.** The second upload was logged as an original, which the merge takes for a new version. So
a subscriber that had not passed it yet was first told of the other's withdrawal.

**Fix.** From format 4 on, a commit that hides nothing marks the steps whose very bytes another site
serves, and subscribers take those for copies. Going by the times of the upload and the withdrawal
was dropped, since a wrong clock could then hide a correction.

It stays open for a step that also has new fields, since a change is a copy in whole or not at all,
and for an upload that could not reach the other site. Such fields are repeated, and not skipped.

**Cost.** A range of steps in the catalog. The digests were compared already.

**Tests.** `tests/cluster/simulations/test_events.py`. The open case is in
`checks/histories/known.py`, and `tests/simulations/test_model_histories.py` expects it to fail.
