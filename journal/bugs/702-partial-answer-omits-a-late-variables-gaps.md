# A partial answer leaves out the gaps of a variable that begins later than another

**Status.** Fixed.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** One parameter had days 1, 3 and 4. The other's day 1 was withdrawn, and its days
3 and 4 were at two sites. The answer for `all` was partial, and listed the first parameter's gaps,
but none of the second's. With those days at one site, it lists them. The promise: whatever is asked
for and not delivered is listed, and a parameter is due as early as the run's others.

```sh
python -m checks.histories --real --calls 'ingest members=1 days=1 site=lynx; withdraw members=1 params=167 days=1; ingest days=3/4 site=orca; ingest params=167 days=3/4 site=lynx again'
```

**Cause.** A site leaves a variable with one live step out of its run's span, since it may be orography. It cannot see that the variable goes on at another site.

**Fix.** A site also tells of such a step if it lies outside its span. If it is outside every site's, the entry gateway asks the run's other sites for that parameter's ends, and counts the step if the variable has another there.
Looking only at the variables that were asked for missed the others, and listing all of a run's variables would have burdened every answer.

**Cost.** One more round trip under `all`, for a run at several sites that has a constant field dated before or after its steps.

**Tests.** `tests/query/test_one_judge.py` and `tests/cluster/simulations/test_steps_across_sites.py`.
