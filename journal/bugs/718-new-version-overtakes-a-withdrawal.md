# A late subscriber never hears of a withdrawal that another site's version overtook

**Status.** Open. The change that fixed [691](691-field-saved-again-elsewhere-expires-unheard.md) and
[692](692-steps-of-one-call-out-of-order.md) caused it: the history agrees with the model just before it.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Orca's days 1 and 3 expired. It then saved a parameter of two members for day 1,
and that was withdrawn. Lynx saved one of those members again, and later days. A late subscriber got
Lynx's version first, and never that member's first version or its withdrawal. The other member's came
after day 3. It ended with the right fields. The promise: a withdrawal comes before the step that
replaces it. It was 1 of 150 histories.

```sh
python -m checks.histories --real --strict --calls 'ingest members=1 params=167 days=1/3 site=orca expires=1; wait; step params=165 days=1 site=orca; withdraw params=165 days=1; ingest members=2 days=1 site=lynx; ingest members=1 days=3/4 site=lynx expires=2'
```

**Cause.** Not traced. Probably `_next_log` in `gateway/following/merging.py` lets Lynx's earlier step
go first, without seeing that an older version of it waits further on in Orca's log.

**Fix.** None yet.

**Tests.** `tests/simulations/test_late_subscribers.py`, which is expected to fail.
