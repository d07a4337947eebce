# Seeds that broke a rule

A seed repeats only on its own commit. That it passes on a later one shows nothing, since it is then another history.
Seeds that begin with 11 or 12 are of b8db359, and those with 13 of 0833147.

## Open

None of these is a loss or a wrong value.

| Seeds | Rule | What we know |
| --- | --- | --- |
| 4900408 on 0e9a9f9b, of 60 s with `--mirrored` and link faults alone | A mirror lacks a step from before `caught_up` | [Bug 1349](bugs/1349-caught-up-before-a-first-step.md), which b4684777 fixed. That time was 85 ms ahead of a run's first step |
| 4900611 on 28d253f8, of 30 s with `--mirrored` | The same | Likewise at a run's start, before any fault |
| 1101105, 1101409, 1101610 | A hung disk costs more than seconds | Not traced. Five like them were the judge's mistake |
| 1101901 | A site is called unreachable with no fault near | Not traced. It may be [1020](bugs/1020-sound-site-listed-as-unreachable.md) |
| 1102901 | The lake removes a copy that a live field needs | Spare shards were put aside, not deleted, 4 s after two other disks were emptied. Not played again since bug 110 was fixed |
| 1040 and 1042 on eb136b15, with `--restarts` | The site waits without cause | [Open](log-holders.md#how-it-was-checked). The trial has since [excused](checks-at-the-full-site.md#the-restart-trial) the second |

## The judge asks too much

A sound lake has failed these rules. The judge has [since been mended](checks-under-format-6.md#the-judges-three-mistakes) for a change that waits for an absent site, and for a stop or a rollback beside a hung disk. The others stand.

| Seeds | Rule | What happened |
| --- | --- | --- |
| 7101 on abbe785d | A call takes too long | A withdrawal and a publication took about 165 s. Each needs all three sites, and outages covered all but 2.5 s of that. Both ended within 3 s of the last cut |
| 1200609, 2200002 | The same | [Likewise](bugs/507-judge-is-wrong-on-five-seeds.md) |
| 7105 on 136fd2fa, of 60 s | A call is refused, and no fault explains it | A bare upload's gateway lost power. The connection was reset 2 s after the run's end, so the workload did not try the other gateway |
| 8103 on b20dba0d, of 60 s with `--disks 2` | Too few calls are served | A token was shown three times, each to one fixed gateway. One had no power, and one was on another lake's disks |
| 1302700, 1302810, 1302908, 1303426, 1303701 | A hung disk costs more than seconds | [A second fault](bugs/409-hung-disk-delays-calls.md) took the time |
| 1303710 | A site does not recover from being full | [The check's own limit](bugs/121-full-site-never-frees.md) |
| 3511 on 2366304f, on real processes with `--disks 3` | The same | Twelve disks took 92 s to fill. The steps whose expiry should make room expired at 74 to 77 s, so lasting steps took that room, and the site was rightly full |
| 3503 on 64af9220, on real processes with `--cached --disks 3` | Space does not come back | Four disks each had a shard and a cached copy of the same large fields, and the limit has room for one copy. Of 1,105 cached fields, none was dead or kept twice. Without the cache's files the census passes |
| 5000211 on 70eff3df, of 40 s with `--cached --mirrored` | Files of a volume outlive its fields | After a power cut, a cached copy's data file was empty. Reads noticed, and used the stripe. Its table of 4 KiB stayed, since a cache is not scrubbed |

## Fixed

| Seeds | [Bug](bugs) |
| --- | --- |
| 1101519 | 105, **a loss**. A step was sent again with one field changed, 0.25 s after its expiry. It was acknowledged as saved, and only the changed field was kept |
| 1037 on e1a43d93, with `--restarts` | **A lost step,** fixed in 3f660fc7 |
| 1102113; 1302622; 1303210; 1301800 and 1303616 | 120; 110; 121; 215 |
| 2200010; 3100009; 99502; 9711 | 738; 1020; 1041; 970 |
| 71031 on 60a39929 | 1142 |
| 123 with `--mirrored`, just before 21cb07b3 | [The judge's](checking-mirrors-and-maintenance.md#wrong-guesses). Its mend, a9e84292, is a new excuse |
| 1303103; 98001 on 9cf5783f | The judge's: 507; 1140 |
| 7101 and 71031: "one of two fields that fit is chosen" | The judge did not yet know filled-in keys. Both histories pass that rule with the judge of 39f10cf6. 7401 is put down to the same, but its commit was not recorded |

## Batches

| Commit | Seeds | Broke a rule |
| --- | --- | --- |
| b8db359 | 768 | 8 |
| 0833147 | 855 | 11 |
| 9a851632 | 17 from 2200001 | 2 |
| 88077128 | 201 to 228, of 60 s | 0 |
| c627335e | 3100001 to 3100015, of 100 s, with link faults alone | 1 |
| 035c30ed | 8001 to 8012, of 60 s | 0 |
| b20dba0d | 8101 to 8112, of 60 s, with `--disks 2` | 1 |
| d3b03801 | 8201 to 8220, of 60 s, with link faults alone | 0 |
| ebd8ad45 | 4800101 to 4800106, of 100 s, with `--disks 3` | 0 |
| e403c7fd | 4800201 to 4800205, of 100 s, with link faults alone | 0 |
| Just before 5202f9c6 | 1 to 16, of 60 s, with `--mirrored` | 0 |
| Just before 21cb07b3 | 101 to 124, of 60 s, with `--mirrored` | 1 |
| 0e9a9f9b | 4900001 to 4900040 | 0 |
| 0e9a9f9b | 4900101 to 4900110, with `--disks 3` | 0 |
| 0e9a9f9b | 4900201 to 4900220, with link faults alone | 0 |
| 0e9a9f9b | 4900301 to 4900328, with `--mirrored` | 0 |
| 0e9a9f9b | 4900401 to 4900410, with `--mirrored` and link faults alone | 1 |
| 28d253f8 | 4900501 to 4900513, of 25 s | 0 |
| 28d253f8 | 4900601 to 4900613, of 30 s, with `--mirrored` | 1 |
| Just before dc446775 | 5000001, of 30 s, with `--cached` | 0 |
| 70eff3df | 5000101 to 5000108, of 30 s, with `--cached` | 0 |
| 70eff3df | 5000201 to 5000212, of 40 s, with `--cached --mirrored` | 1 |
| 2366304f | 5200001 to 5200005, of 30 s | 0 |
| 2366304f | 5200201 to 5200212, of 30 s, with `--mirrored` | 0 |
| 178e7131 | 5300001 to 5300018 | 0 |
| 178e7131 | 5300101 to 5300106, with link faults alone | 0 |
| 178e7131 | 5300201 to 5300230, with `--mirrored` | 0 |
| 178e7131 | 5300301 to 5300320, with `--mirrored` and link faults alone | 0 |
| 178e7131 | 5300501 to 5300524, with `--cached --mirrored` | 0 |
| 178e7131 | 5300601 to 5300606, with `--cached --mirrored` and link faults alone | 0 |
| 4f2ffb59 | 6400001, 6400002, 6400101 with `--disks 3`, and 6400201 to 6400204 with `--mirrored`, of 60 s | 0 |
| 4f2ffb59 | 6400501 to 6400524, of 25 s | 0 |
| 4f2ffb59 | 6400601 to 6400635, of 25 s, with `--mirrored` | 0 |
| 4f2ffb59 | 6400701 to 6400720, of 25 s, with `--cached --mirrored` | 0 |
| 4f2ffb59 | 6400801 to 6400810, of 25 s, with `--disks 2` | 0 |
| 4f2ffb59 | 6400901 to 6400908, of 25 s, with `--cached` | 0 |
| 68f6c4d0 | 6420001 to 6420024, of 25 s, which chose their own disks, cached copies and mirrors | 0 |

4f2ffb59 had 104 seeds. A plain one of 60 s took five minutes on the full machine, so the rest were shortened.

178e7131 had 104 seeds. They were of only 25 s, and most were of the cheaper mirrored workload, since the machine was full. Seeds that were still running when a batch was stopped are not counted.

The 108 seeds of 0e9a9f9b were short, with 723 faults and 115,973 calls in all. The first eight of each batch had 40 s, or 60 s with `--mirrored`. The rest had 25 s or 30 s, since the machine was full.

## Three excuses that were taken back

Each was added after a seed had failed, and each let a record pass that had failed before. An independent reader had judged them as strict, but a new excuse is a weakening however well it is argued.
The seeds of b8db359 and 0833147 ran with them, so without them a few more would have failed.

| Commit | What it allowed | Open again |
| --- | --- | --- |
| 8c599f0 | 12 s after a power cut, for a write that a hung third disk had delayed. Its stricter half stays | 870240 |
| aa4fec5, which had narrowed 16cae8e | A later outage's time did not count against a hung disk | 940421, 940660, 951212 |
| 982d7ee, which had narrowed e95f630 | An upload that the run's end caught could try the site's other gateway | 870245 |
