# 3501. A repair is tried again for minutes after the last fault

**Status.** Fixed. No answer was wrong, and the judge found nothing lost.

```sh
PYTHONHASHSEED=0 python -m checks.simulation --seed 6 --seconds 60 --keep /tmp/runs    # at 4c8742c6; about 4 minutes
```

Two runs gave the digest 046d4263485176e1515f00db9f58a263. Seeds 2 to 5 pass.

The judge says that Orca had not recovered 120 s after the last fault, since it still reported 10 missing copies and 2 waiting repairs.
Its janitor logged `repair of volume 114 is unfinished ... it will be tried again` for 299 s, and gave no reason. Before that, Orca had had a machine set back to an old copy, a snapshot rolled back, and its catalog rebuilt from the nodes twice.
A reclaim was also still running after 120 s, and two of its nodes had logged that two fields of a read were absent or damaged.

**A first fix mended only a count.** Stripes 114 and 115 were begun and never sealed. A new janitor's stock-taking found their ten shards absent, and counted them as missing copies.
`a_stripe_that_is_still_being_built_lacks_no_copies` in `tests/simulation/freeing_scenes.py` repeats that with one stripe, and such stripes no longer count.
Each still showed as a waiting repair until it was sealed or dropped.

**It shows on real processes too, and so does a count.** In [seed 3801 of an outside recorder](../breaking-format-7.md#the-failures), with that fix, a site reported 3 missing copies and 3 waiting repairs for 90 s.
Both its gateways had been killed, and a node was later emptied. Stripe 51 seems to have been begun as they came back, and was never sealed, while a reclaim waited for 240 s.
Three other seals then failed with "the shard went while its stripe waited for readers". So these stripes probably wait for the snapshots of dead requests, for `request_deadline`, and count the shard that the emptied node had. Their volumes stay whole meanwhile.

**Cause.** That guess was right, and seed 6 showed it again at 7f0f612b. A stripe that left out expired fields was built first, and then waited for older requests. A request that died with its gateway counts for `request_deadline`, which is 15 minutes.
Repair leaves a stripe alone until it is sealed. So whatever befell its disks in that time stood as a waiting repair, a missing copy or a damaged volume, and a drain could not end.

**Fix.** The job notes which fields it keeps, waits for the older requests, and only then begins its stripe. No stripe waits any more, so the second check of [774](774-waiting-stripe-replaces-a-sound-one.md) is gone, and no second stripe takes room for those minutes.
A job whose disks are no longer staying is planned anew. Many waits can end together, so each disk still builds only two stripes at a time.
Having repair look after unsealed stripes was not built: it would add a second way to mend a stripe, for bytes that nobody needs yet.

**Copies did the same.** Seed 10695005, with that fix, had up to four waiting repairs at each site for over 120 s. By the log and the code, each was a whole volume with a spare holder, which repair keeps while an older request may read its expired fields. Reclaiming now does that waiting, and then hands the volume back. [3553](3553-a-drain-waits-for-a-dead-request.md) has since ended the wait.

**Cost.** The wait no longer overlaps the building. It is about a heartbeat, and only for volumes with expired fields. Their space still waits for a dead request.

**Tests.** `tests/simulation/waiting_stripe_scenes.py` empties, spoils or drains a disk during the wait. Before the fix its three scenes gave the three complaints above. A fourth has the spare holder, and showed one waiting repair.
`test_waiting_stripes.py` waited for the early stripe's shards before it replaced the disks. It now waits for the expiry, and keeps its faults and assertions.
