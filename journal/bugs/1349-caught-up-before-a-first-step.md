# 1349. A mirror's `caught_up` runs ahead of a site's first step

**Status.** Open. Nothing was lost, and every answer listed what it lacked. Only `caught_up` and `lag` were wrong.

**Found by.** The promise check on real processes, with `--mirrored`, seed 3413 and etcd, on 0e9a9f9b. On that commit, the simulator repeats it:

```sh
python -m checks.simulation --seed 4900408 --seconds 60 --mirrored --fault cut-link --fault cut-link-one-way --fault lossy-link
```

**How it showed.** "A mirror lacks a step from before `caught_up`", in three reads before the run's first fault. The order was older than the run. Its `caught_up` stood about 80 ms after the receipt of the run's first step, which the target did not have. It had that step 1.1 s after the receipt.

**Cause.** `Feed.caught_up` gives the present time while its gateway does not know that the source holds the run. So it is wrong for as long as that gateway learns this after the receipt.
We have not traced why it did here. The site's other gateway may have been told in its place. We first suspected a timeout, since the upload took 2.2 s, but the simulated one took 0.44 s.

About one short simulated run in 25 meets it. So a change to the servers can make `test_the_workload_keeps_the_promises_under_faults` fail on it.

**A possible fix.** Give the time at which the source's summary was last heard, as for an order by name. A silent site that never had the run must still add nothing to the lag.
