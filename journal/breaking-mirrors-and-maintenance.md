# Trying to break mirrors, maintenance and the new read path

Someone who wrote none of these worked from the manual, on real processes on one busy machine. Each trial ran once unless it says otherwise.

## The promise check

Both runs had the default kinds of fault for 240 s, with six analysts, and without TLS or `--isolate`.

| Seed | Commit | Lake | Faults | Calls | Steps | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 5501 | 49274c03 | etcd, two disks a node, default brakes | 52 | 26,213 | 9,457 | Passed |
| 5502 | 49274c03 | Embedded, apart, short timers | 74 | 24,612 | 7,559 | Passed |

**The planned repeat on the frozen source was not run**, for lack of time. 49274c03 comes before maintenance, box means and 9fc0b256's change for subscribers.

## Found

All four were fixed in 0191311b. In the first two, `caught_up` advanced.

1. [A mirror keeps a shorter expiry](bugs/1221-mirror-keeps-a-shorter-expiry.md). Two owners mirror one run, for 12 s and for a year. The year's mirror ended with 10 of 24 fields, and with none in a second run. A short-lived upload at the target does the same.
2. [A mirror passes over a published run](bugs/1222-mirror-passes-over-a-published-run.md), if its owner is not in that project. It copied none of eight fields.
3. A `copy` that needs a site in maintenance waits 19 s. It and a mirror's `trouble` then say that the site "cannot be reached", not that it is in maintenance. This was seen just before maintenance landed.
4. A mirror accepts `date=-1`. By the code, each process parses that once, so its meaning would change at a restart. That was not tried.

## A short answer after a restore

Nine nodes ran with the embedded catalog. The catalog, the gateway and all five holders of the log were set back to snapshots, from before 22 steps and a withdrawal. The site started without one other node, and then with it.

- On 70b749a2, a download with `partial=True` gave 4 of 48 fields both times. The script did not print `missing`, so it is not known whether the other 44 were listed as lost.
- On d4fd3a35, the same trial gave all 48. No commit between them was meant to change this, so the pass does not explain the failure.

Four fields is what the snapshot had, less the withdrawn step. The withdrawal was the last change, so the spare copies seem to have brought the whole log back.
The likely cause is that every copy of the later fields lay on the five restored nodes. Two later trials on seven nodes were short too, by 16 and 68 of 96 fields, and both listed exactly those as `lost`.
They are now `test_fields_whose_every_copy_was_set_back_with_the_log_are_listed_as_missing`. Three copies cannot outlive five disks that go back at once.

## Tried, with no wrong answer

| What | Commit | Trial |
| --- | --- | --- |
| Mirrors, by scene | 49274c03 | Runs that begin later; 15 withdrawals, corrections and restarts that race the first copy; three sites that mirror each other, with a release; expiry at either end; one variable of a step; a quota; a revoked token; an outsider; bad selectors |
| Mirrors and `copy` under faults | 49274c03 | Ten runs, 1,588 random operations, and 11 kills, pauses and cuts. All 769 complete downloads and 15 mirrors matched a model. Another 15 downloads got `Incomplete`. There were 157 copies and 101 releases |
| Changes during maintenance | 25029073 as it was before landing | Withdrawal, reinstatement, restart, correction, a higher attempt, extension and mirrors; restarting both other sites; ending behind a cut. A part of a step with other bytes is saved uncompared, as the manual says, and gives `Conflict` afterwards |
| Entering and leaving maintenance | d4fd3a35 | 11 rounds, with a gateway killed around each call. None of 634 complete answers was short, and 654 reads got `Incomplete`. A subscriber heard each of 586 steps once |
| Points against ecCodes | 49274c03 | 11,762 answers, all equal: CCSDS, simple, IEEE, complex, JPEG and mixed packings, with bitmaps and constant fields; open, sealed and cold; a hung or failing disk; flipped, zeroed and truncated files on two of six nodes. With four damaged, 72 reads got `Incomplete`. The slowest took 2.4 s |
| A node's disks | 49274c03 | Adding, renaming, swapping folders, removing with and without a drain, and broken configs, under reads and writes. No read failed, and no node had to restart |
| Box and zonal means | 70b749a2 | Six grids from a half-degree field with missing cells, open and sealed, across the date line and at a pole. The sampled boxes were within 6e-9 of a separate calculation. HEALPix and Gaussian grids were not tried |
| Wide CSV | 70b749a2 | Names with commas, newlines and formulas; repeated names and points; a partial answer; monthly means |

`never_restored`, and mirrors of runs with grid files, were not tried.
