# What the last 1,600 seeds found

The aim was 2,000 new seeds of the default length with no rule broken. A seed takes about 400 CPU seconds, so fewer ran, and about one in 85 broke a rule.
No finding was of a field that was lost. The table says what was known then. Since then, the pages in [`bugs/`](bugs) have explained and fixed
1302622 (110), 1303210 (121), 1301800 and 1303616 (215), and the causes that 1102113 (120) and the foreign disk (101) point to. 1303710 fails by the check's own limit (121).
Five of the hung disks (409) were the judge's mistakes. Of its other mistakes (507), only that in 1303103 is mended. 1101519 has not been run again, and no large batch of seeds has run on the fixed code.
Eight short ones (2100021 to 2100028, of 80 s) broke no rule of the [stricter judge](bugs/502-any-fault-passes-for-a-cut.md).
Of 17 full seeds from 2200001 on 9a851632, two broke a rule. A call took too long in 2200002, which was [the judge's mistake](bugs/507-judge-is-wrong-on-five-seeds.md). A field of a copied and corrected run was announced again in 2200010, which has since been [fixed](bugs/738-moved-field-announced-again.md).

| Commit | Seeds | Broke a rule |
| --- | --- | --- |
| b8db359 | 768 | 8 |
| 0833147, the last change to the source | 855 | 11 |

A seed repeats only on its own commit. Those that begin with 11 or 12 are of the first, and those with 13 of the second.

| Seeds | Rule | What we know |
| --- | --- | --- |
| 1101519 | Half a step is delivered | It repeats, with faults of links alone. One variable of a step was read, while its two others were listed as expired. We did not find why |
| 1301800, 1303616 | `all` passes over a hole | In the first, a variable that only some steps have was not listed as missing for one day. Since [fixed](bugs/215-all-passes-over-a-hole.md) |
| 1102901, 1302622 | The lake removes a copy that a live field needs | In the first, a node put spare shards aside 4 s after two other disks were emptied, and a stripe went from three copies to two. They were kept aside, not deleted. The second was not read |
| 1102113 | A revoked token works, and a site takes no writes | A flipped byte damaged the header of the embedded catalog. SQLite then called the file read-only, which the store does not take for damage, so it was never rebuilt. We think that the site could then not record the revocation |
| 1303210, 1303710 | A site does not recover from being full | One stayed full with a failing job, and one had repairs waiting. Not diagnosed |
| 1302700, 1302810, 1302908, 1303426, 1303701 | A hung disk costs more than seconds | **The check is wrong.** In each, [a second fault](bugs/409-hung-disk-delays-calls.md) took the time |
| 1101105, 1101409, 1101610 | A hung disk costs more than seconds | Not explained. On real processes, [a like finding](promise-check.md) came from a restart that the check does not count as an outage |
| 1101901 | A site is called unreachable with no fault near | Not diagnosed |
| 1200609 | A correction takes over 120 s | Outages kept its two sites apart for all but 2 s of that, which the check did not allow for |
| 1303103 | A field is no version of what was asked for | **The check was wrong.** Two days had the same constant field, and the judge told fields apart by their values. Since fixed |

## Under the explicit rules

| Commit | Seeds | Broke a rule |
| --- | --- | --- |
| 88077128 | 201 to 228, of 60 s | 0 |
| c627335e | 3100001 to 3100015, of 100 s, with the links' three faults alone | 1 |

None delivered half a step, as 1101519 did. That is too few seeds to close any row above.

**3100009 has been fixed.** While Lynx's links were lossy, a request at Kestrel listed Orca as unreachable after 0.7 s, though the link between those two was sound. The answer was marked partial, and the seed repeats.
Orca [was dropped when Lynx's stream broke off](bugs/1020-sound-site-listed-as-unreachable.md). 1101901 broke the same rule, and has not been run again.

## At the full site

These come from a few seeds that were run with each change, and not from one batch. That a seed passes on a later commit shows nothing, since it is then another history.

| Seed | Commit | Rule | What we know |
| --- | --- | --- | --- |
| 7105, of 60 s | Just before 136fd2fa, with its change | Progress: a write's connection was reset after 7 s | **Open,** and not traced. The write began under a second before a gateway's power cut. Nothing was lost |
| 71031 | 60a39929 | Files of a volume outlive its fields | **[Open](bugs/1142-dead-volume-stays-on-an-added-node.md).** It repeats |
| 7101 | abbe785d | A call takes too long: two uploads were unavailable for 165 s | **Open,** and not traced. Filled-in keys cannot explain it. That commit had bug 1010 |
| 1040 and 1042, with `--restarts` | eb136b15 | The site waits without cause | **[Open](log-holders.md#how-it-was-checked).** The trial has since [excused](checks-at-the-full-site.md#the-restart-trial) the second. No step was lost |
| 71031 | 60a39929 | One of two fields that fit is chosen without a word | **The judge did not yet know filled-in keys.** We played the same history with the judge of 39f10cf6. Both answers name the silent sites and all ten keys, and pass |
| 7101; 7401, of 60 s | abbe785d; not recorded | The same | Put down to filled-in keys, but not played again. Both came before 39f10cf6, and 7401's two requests did leave out those keys |
| 98001 | 9cf5783f | Half a step is delivered | **The check is wrong,** and is [not yet mended](bugs/1140-judge-takes-another-grid-for-half-a-step.md) |
| 99502, of 40 s | c84cecb2 | Two attempts conflict, and a step and its withdrawal are announced out of turn | [Fixed](bugs/1041-restated-claims-lose-their-uploader.md) |
| 1037, with `--restarts` | e1a43d93 | An acknowledged step is lost | Fixed in 3f660fc7 |

Seed 9711, with `--disks`, found bug 970, which is fixed. It was not run again.

Three small batches, of 60 s each, ran on later commits:

| Commit | Seeds | Broke a rule |
| --- | --- | --- |
| 035c30ed | 8001 to 8012 | 0 |
| b20dba0d | 8101 to 8112, with `--disks 2` | 8103: too few calls are served |
| d3b03801 | 8201 to 8220, with the links' three faults alone | 0 |

Seed 8103 tried a token only three times. One try timed out at Kestrel just after a gateway's power cut there, and one was refused at Lynx while that had another lake's machine. We think that three calls are too few for a share, and have not changed the judge.

### Seed 98001

A reader who wrote neither the lake nor the judge played it again, and took this from the clients' record of that step:

| Second | Call | Result |
| --- | --- | --- |
| 8.1 | Variables 167, 151 and 165 are saved on a regular grid | They expire at 18.1 |
| 19.2 | The step is sent again, with 167 on a HEALPix grid | `saved`, until 29.3 |
| 21.3 | A request for all three **on the regular grid** | 151 and 165. It is marked partial, and lists 167 as expired |
| 22.4, 24.9 and 27.3 | Requests that name no grid | All three |
| 29.5 and later | The same | None |

The request got all that the new step has on that grid, and the only 167 that was ever there had expired. The step came and went whole. So the lake is right.
Seed 1101519 looks like the same thing, but had two variables expired, and this workload changes only one at a time. It stays open.

## A foreign disk of version 0.1 was accepted

`test_a_disk_of_another_stored_lake_is_refused_though_they_were_fed_alike` failed in one of three full runs, and in one of four runs by itself. The test was right, and the cause has since been fixed (101).

A disk of version 0.1 has no label, so it is recognised by comparing its fields with other disks' copies of the same volumes. A site used to stay in format 1, and so seal nothing, while a node was away.
Since 7bf2ab8 it moves to format 2 at once, and seals. In the failed run, sealing had begun when the foreign disk arrived, and the disk was accepted, we think because the copies that differed had gone.
Some of its fields were then put aside. An unlabelled disk whose journal is of another catalog should be refused unless something proves that it belongs.

## Three excuses that were taken back

Each was added after a seed had failed, and each let a record pass that had failed before. An independent reader had judged them as strict, but a new excuse is a weakening however well it is argued.
The seeds above ran with them, so without them a few more would have failed.

| Commit | What it allowed | Open again |
| --- | --- | --- |
| 8c599f0 | 12 s after a power cut, for a write that a hung third disk had delayed. Its stricter half stays | 870240 |
| aa4fec5, which had narrowed 16cae8e | A later outage's time did not count against a hung disk | 940421, 940660, 951212 |
| 982d7ee, which had narrowed e95f630 | An upload that the run's end caught could try the site's other gateway | 870245 |
