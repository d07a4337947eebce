# A field that was saved again at another site expires unheard of

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A subscriber heard of a step, which then expired. A higher attempt saved other
bytes for it at another site, and those expired too. The subscriber then resumed, and got no event.
It gets one if the second upload goes to the first site. The promise: a subscriber hears of each
field that became readable, with `expired` if it missed it.

```sh
python -m checks.histories --real --strict --calls 'ingest days=1 site=lynx attempt=1 expires=1; wait; ingest days=1 site=kestrel attempt=4 expires=2; wait'
```

In the simulator, a late subscriber has also got the expired version's event after the withdrawal of
the newer one, and so two steps in a row for one field:

```sh
python -m checks.histories --strict --seeds 1174:1175
```

**Cause.** Not traced.

**Fix.** None yet. Announce the second version as expired.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
