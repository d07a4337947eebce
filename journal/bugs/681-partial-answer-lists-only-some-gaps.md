# A partial answer for `all` does not list just the gaps that are due

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Two members wrote two parameters on two days, and one of the four variables also
the day before. The answer for `all` was partial, but listed only two of the three fields that the
first day lacks. It leaves out such gaps only before a variable's first step or after its last. The
reverse happens too: a variable that has wholly expired or been withdrawn is listed on days outside
the run's readable steps. The promise: whatever is asked for and not delivered is listed, and with
`all` the schedule counts from the run's first readable step to its last.

```sh
python -m checks.histories --real --strict --calls 'ingest days=3/4 site=orca; ingest members=2 params=167 days=2 site=orca'
```

**Cause.** Not traced. A variable seems to be compared only with those that differ from it in one
key.

**Fix.** None yet. Give all variables of a run the same span.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
