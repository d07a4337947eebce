# 1345. During a maintenance, `withdraw(site=)` acts where it would be refused

**Status.** Open. Nothing is lost, since `reinstate` undoes a withdrawal.

**Found by.** The reference model with `--mirrors --maintenance`, in seeds 200137 and 201482. It does not excuse this.

**How it shows.** `site` chooses between rival versions, and gets `BadRequest` where a step has no rival. If the rival at a closed site has already been replaced, a call for a part of the step is accepted instead. One for the whole step was still refused.

```sh
python -m checks.histories --seeds 200137:200138 --calls 'cut site=lynx; ingest members=1 days=2/4 site=orca attempt=3; ingest members=1 days=2/4 site=lynx attempt=3; heal; ingest members=1 days=2/4 site=orca replace again; close site=lynx; withdraw members=1 params=167 days=2/4 site=orca'
```

**Cause.** A closed site's bytes cannot be compared, so they count as a rival, as lost ones do.
