# 3501. A repair is tried again for minutes after the last fault

**Status.** Open. The cause is not known, nor whether it is new. No answer was wrong, and the judge found nothing lost.

```sh
PYTHONHASHSEED=0 python -m checks.simulation --seed 6 --seconds 60 --keep /tmp/runs    # at 4c8742c6; about 4 minutes
```

Two runs gave the digest 046d4263485176e1515f00db9f58a263. Seeds 2 to 5 pass.

The judge says that Orca had not recovered 120 s after the last fault, since it still reported 10 missing copies and 2 waiting repairs.
Its janitor logged `repair of volume 114 is unfinished ... it will be tried again` for 299 s, and gave no reason. Before that, Orca had had a machine set back to an old copy, a snapshot rolled back, and its catalog rebuilt from the nodes twice.
A reclaim was also still running after 120 s, and two of its nodes had logged that two fields of a read were absent or damaged.

No test shows it yet, since any change to the messages gives the seed another history.

**The count is mended, and the waiting repairs are not.** Stripes 114 and 115 were begun and never sealed. A new janitor's stock-taking found their ten shards absent, and counted them as missing copies.
`a_stripe_that_is_still_being_built_lacks_no_copies` in `tests/simulation/freeing_scenes.py` repeats that with one stripe, and such stripes no longer count.
Each still shows as a waiting repair until it is sealed or dropped. Why these two were neither for 299 s has not been traced, though 54 reclaims were waiting for readers.

**It shows on real processes too, and so does a count.** In [seed 3801 of an outside recorder](../breaking-format-7.md#the-failures), with that fix, a site reported 3 missing copies and 3 waiting repairs for 90 s.
Both its gateways had been killed, and a node was later emptied. Stripe 51 seems to have been begun as they came back, and was never sealed, while a reclaim waited for 240 s.
Three other seals then failed with "the shard went while its stripe waited for readers". So these stripes probably wait for the snapshots of dead requests, for `request_deadline`, and count the shard that the emptied node had. Their volumes stay whole meanwhile.
