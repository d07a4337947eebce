# A late subscriber never hears of a withdrawal that another site's version overtook

**Status.** Fixed. The change that fixed [691](691-field-saved-again-elsewhere-expires-unheard.md) and
[692](692-steps-of-one-call-out-of-order.md) caused it: the history agrees with the model just before it.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Orca's days 1 and 3 expired. It then saved a parameter of two members for day 1,
and that was withdrawn. Lynx saved one of those members again, and later days. A late subscriber got
Lynx's version first, and never that member's first version or its withdrawal. The other member's came
after day 3. It ended with the right fields. The promise: a withdrawal comes before the step that
replaces it. It was 1 of 150 histories.

```sh
python -m checks.histories --real --calls 'ingest members=1 params=167 days=1/3 site=orca expires=1; wait; step params=165 days=1 site=orca; withdraw params=165 days=1; ingest members=2 days=1 site=lynx; ingest members=1 days=3/4 site=lynx expires=2'
```

**Cause.** The merge chose between two logs by a dozen rules, each for one pair of changes, and none
was for an original that is withdrawn before another site saves the next. The rules guessed from the
shape of the logs, since a catalog kept only 32 times. They could also contradict each other.

**Fix.** `gateway/following/versions.py` replaces them with one order for each field. Each original
begins a version, versions go by their times, and all that was done to one comes before the next.
From format 4 on, a run at several sites keeps every time. What a subscriber is told still follows
from who holds the field, so a wrong clock costs only order.

Two tries failed. Passing silently over an expired original made the next step a backfill. Telling a
later version in its place left it unheard behind a subscriber's position, so that is now done only
for steps from before format 4, where the two may be the same bytes.

The catalogs of random histories were saved after each call, and played to live, late and resumed
subscribers with no servers. With no excuses, 26 of 440 disagreed before, and none of 615 after.

**Cost.** 17 bytes for each commit of a run at several sites, which later commits copy. A site sends
the times of its unheard changes with each look.

**Tests.** `tests/simulations/test_late_subscribers.py`.
