# A partial answer for `all` does not list just the gaps that are due

**Status.** The first is fixed. The second is meant, and the manual now says so.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Two members wrote two parameters on two days, and one of the four variables also
the day before. The answer for `all` was partial, but listed only two of the three fields that the
first day lacks. It leaves out such gaps only before a variable's first step or after its last. The
reverse happens too: a variable that has wholly expired or been withdrawn is listed on days outside
the run's readable steps. The promise: whatever is asked for and not delivered is listed, and with
`all` the schedule counts from the run's first readable step to its last.

```sh
python -m checks.histories --real --calls 'ingest days=3/4 site=orca; ingest members=2 params=167 days=2 site=orca'
```

**Cause.** A variable was due as far as its own member's run reached, and as far as its siblings did, but not as far as its siblings' runs.

**Fix.** The runs of the members that are asked for share one span. Listing a variable that has wholly gone only within that span was tried, and undone: each of those entries is true, and `tests/query/test_against_sets.py` has always required them.

**Cost.** None.

**Tests.** `tests/query/test_one_judge.py`.
