# A field is announced twice if its step was replaced at several sites

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A late subscriber got two versions of a field, one or both as expired, with no
withdrawal between them. It was 1 of 419 histories.

```sh
python -m checks.histories --seeds 56:57
python -m checks.histories --seeds 1174:1175
```

**Cause.** That of [718](718-new-version-overtakes-a-withdrawal.md): a live version was told before an older one that
had expired at another site.

**Fix.** Versions come in the order of their times.

**Cost.** As for 718.

**Tests.** `tests/simulations/test_late_subscribers.py`.
