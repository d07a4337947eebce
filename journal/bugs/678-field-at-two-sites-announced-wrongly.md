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

**Fix.** From format 4 on, a commit marks each field whose very bytes another site goes on serving,
and subscribers take those for copies. At first only whole steps were marked, in commits that hid
nothing. An upload that could not ask the other site is known by its steps' checksums
(`gateway/following/twins.py`). Going by times alone was dropped, since a wrong clock could then hide
a correction.

It stays open if that upload's step has other fields than the silent site's, or if either has expired,
since a checksum is of a whole step and goes with it. Such fields are repeated, and not skipped. Marking them once the sites have compared
their bytes was rejected: both sites compare, and an original that is marked would hide a correction.

**Cost.** Ranges of steps in the catalog, for each set of variables. The digests were compared
already. A look carries 8 bytes for each save of a step with unheard changes.

**Tests.** `tests/cluster/simulations/test_events.py` and `tests/simulations/test_late_subscribers.py`.
The open case is in `checks/histories/known.py`, and `tests/simulations/test_model_histories.py`
expects it to fail.
