# 1349. A mirror's `caught_up` runs ahead of a site's first step

**Status.** Fixed. Nothing was lost, and every answer listed what it lacked. Only `caught_up` and `lag` were wrong.

**Found by.** The promise check on real processes, with `--mirrored`, seed 3413 and etcd, on 0e9a9f9b. On that commit, the simulator repeats it:

```sh
python -m checks.simulation --seed 4900408 --seconds 60 --mirrored --fault cut-link --fault cut-link-one-way --fault lossy-link
```

**How it showed.** "A mirror lacks a step from before `caught_up`", in three reads before the run's first fault. The order was older than the run. Its `caught_up` stood about 80 ms after the receipt of the run's first step, which the target did not have. It had that step 1.1 s after the receipt.

**Cause.** `Feed.caught_up` gave the present time while its gateway did not know that the source held the run. But any of the target's gateways may be told of a new run, and the one that runs the mirror had not brought its catalog up to date.
An order by name trusted the source's summary instead, with a margin of two heartbeats. If the link was cut just after the first step, it gave the present time for the whole cut.

**Fix.** `caught_up` only moves to a time that was taken before its evidence was gathered. A feed notes the time, brings its catalog up to date as a read does, and only then decides that a site has no such run.
An order by name asks every site that answers. A silent site counts as its holder if it has begun a run that its summary lacks. No margin of time is left.

**Test.** `caught_up_never_passes_the_first_step_of_a_new_run` in `tests/simulation/mirror_scenes.py`. Three of its four variants fail without the fix.
