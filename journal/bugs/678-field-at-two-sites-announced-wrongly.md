# A field that was uploaded to two sites is announced wrongly

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** The same files were ingested at Orca and then at Lynx, and one day was withdrawn
at Orca alone. It stayed readable, but a subscriber heard that it was withdrawn, and then heard of
it again. It also hears of such a field again when the first site's expires. The promise: a
subscriber hears of a field once, and of its withdrawal when the last site has hidden it.

```sh
python -m checks.histories --real --calls 'ingest site=orca; ingest site=lynx again; withdraw days=3 site=orca'
```

**Cause.** The second upload was logged as an original, which the merge takes for a new version. So
a subscriber that had not passed it yet was first told of the other's withdrawal.

**Fix.** An upload of bytes that another site serves keeps that site's version. One that could not ask is
compared field by field once the sites meet, and equal bytes are noted in the catalog for good. A
subscriber that gets there first has the sites compare at once. See [telling by identity](../telling-by-identity.md).

If the first site's field expires before the cut heals, nothing is left to compare, and the second comes
as a field that was saved again.

**Cost.** One note for each pair of logs and set of variables. The digests were compared already.

**Tests.** `tests/cluster/simulations/test_hearing_of_a_move.py` and `tests/gateway/test_events_against_a_model.py`.
