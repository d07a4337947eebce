# Taking out what was not needed

A review of version 0.2 found 58 checks for format 1 in 26 files, four workers of upkeep that called each other, and 767 named constants.

## Format 1

A site used to serve in format 1 until all its processes were new, so every newer feature asked for the format first.

| Option | Result |
| --- | --- |
| A command that migrates a stopped lake | Not built. The log lies on several machines, so it would need all that a gateway does to find the latest entry |
| Migrate in memory whenever a checkpoint of format 1 is loaded | Not built. Changes are numbered at the moment of migration, so gateways with different checkpoints would number them differently |
| Put the upgrade into the entry that opens a catalog | Chosen. No gateway serves before that entry, and it is in the log, so all agree. A rescue applies the same record |

Every call now starts with its format, which a process of version 0.1 refuses. So no call needs to know whether such a process would misread it.

What stays of format 1 is for stored lakes: `catalog/rules/migration.py`, five conditions in `catalog/rules/commits.py` by which stored entries
are replayed as they first were, the rereading of headers, shared cursors, and the names of side streams.
The choice of tile encodings stays too. The review counted it among these, but version 0.2's clients and nodes need it.

## One scheduler

The review proposed that jobs return their follow-up work. But a job often has some before it ends, or when it fails, and its return value says whether to try again.
So jobs add work to `gateway/upkeep/scheduler.py`, which owns every queue. One pool of workers was not tried: reclaiming waits for readers, and would keep repairs out.

`Sealer` had 28 attributes, of three lifetimes. What lasts between looks is now `Backlog`, which the other jobs use in place of the sealer.
What holds for one look is `Round`. `Reviewer` and `Merger` each decide on one kind of job.

Simulator seeds 960000 to 960031 ran before and after both changes. Each time 31 kept every rule, and 960013 broke the same one: missing copies were not repaired in time.

## Tuned constants

Most constants are limits on memory or waiting, which show only in a fault. We tried those thresholds that merely choose between two ways to do the same work.
[ablate.py](tuned-constants/ablate.py) asks two lakes in turns for 40 s, on one VM of eight cores, and one lake has the constant switched off.
The change is the median within a pair, with its 95% range. Two lakes differ by up to 2% when the constant is not even on the path.

| Constant | Work | Pairs | Change without it, % | Verdict |
| --- | --- | --- | --- | --- |
| `JOIN_FROM` | One series; 100 series | 757; 1,889 | +0.3 (-0.8 to 1.7); -1.6 (-2.0 to -1.1) | **Removed.** Sites' rows always share one matrix |
| `MANY_PARTS` | 2,000 small fields | 46 | +33 (26 to 43) | Kept |
| `HAND_OVER_FROM` | Points | 703 | +5.4 (3.9 to 6.9) | Kept |
| `FEW` | Small steps; points | 143; 795 | +3.1 (1.6 to 5.5); +0.8 (-0.6 to 1.9) | Kept |
| `LOOK_GAP` | Sealing 20 runs | 6 | +8.8 (0.4 to 22) | Kept |
| `BURST` | Likewise | 6 | +7.1 (-0.9 to 14) | Kept: too few pairs to tell |
| `GROUP_BYTES` | 24 new variables | 18 | +4.7 (-3.7 to 12) | Kept: too few pairs to tell |
| `JOIN_BELOW` | Small steps | 141 | +1.5 (-0.1 to 3.9) | Kept: it was not tried over a real network |
| `LOOP_FROM` | Monthly means of a box | 810 | -1.3 (-1.9 to -0.7) | Kept: it also bounds a loop over uneven groups, which this work lacks |
| `SHORT_TRACK` | Points | 709 | -2.2 (-3.9 to -1.4) | Kept. Reads never pass it, which we saw only afterwards. Expiry does: 0.15 ms against 1.8 for 1,024 tracks |
| `MANY_STREAMS` of `cuts.py` | Points; 100 series | 737; 1,812 | -1.1; -0.8 | Kept, and untried in effect: the first has no short streams, and the second reuses its plan |

A first trial of eleven long turns could tell nothing, since one lake's own turns varied by a factor of two.
The limits in routing, admission and the disk queue need a load, and were not tried here.
