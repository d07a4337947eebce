# A field is announced twice if its step was replaced at several sites

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A late subscriber got two versions of a field, one or both as expired, with no
withdrawal between them. It was 1 of 419 histories.

```sh
python -m checks.histories --strict --seeds 56:57
python -m checks.histories --strict --seeds 1174:1175
```

**Cause.** Not traced. In the second, the expired version comes after the withdrawal of a newer one.

**Fix.** None yet.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
