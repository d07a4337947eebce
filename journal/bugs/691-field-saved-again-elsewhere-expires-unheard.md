# A field that was saved again at another site expires unheard of

**Status.** Fixed. The repeat of seed 1174 is [another bug](703-field-twice-after-rival-restarts.md), and open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A subscriber heard of a step, which then expired. A higher attempt saved other
bytes for it at another site, and those expired too. The subscriber then resumed, and got no event.
It gets one if the second upload goes to the first site. The promise: a subscriber hears of each
field that became readable, with `expired` if it missed it.

```sh
python -m checks.histories --real --calls 'ingest days=1 site=lynx attempt=1 expires=1; wait; ingest days=1 site=kestrel attempt=4 expires=2; wait'
```

In the simulator, a late subscriber has also got the expired version's event after the withdrawal of
the newer one, and so two steps in a row for one field:

```sh
python -m checks.histories --seeds 1174:1175
```

**Cause.** An expired original was passed over if any other log had told its field, even if that had
expired too. It took the two for the same bytes.

**Fix.** It is passed over only for a field that another site still holds. The same bytes at a second
site are [marked as such](678-field-at-two-sites-announced-wrongly.md).

**Cost.** Where that mark is lacking, as in format 3, and both have expired, the field comes twice as expired.

**Tests.** `tests/simulations/test_model_histories.py` plays the first history above.
