# Breaking second copies and tracks

A model that wrote none of the code tried to make the paths added since 7f0f612b lose data, answer wrongly, pass a short answer as whole, or leak. It then read the changes to the fault checks.

**No run lost a field, gave a wrong value, or served an outsider or a revoked token at a site that knew of the revocation.** One run failed through a mistake of its recorder. None was repeated.
The runs took two to six minutes each, on one shared machine of 32 cores at a load of 20 to 190. So they show little about rare races.

## The runs

| Check | Commit | Seed and options | Size | Result |
| --- | --- | --- | --- | --- |
| `checks.promises --tls --popular --nodes 5 --timers short` | 65368f76 | 20003851, volumes of 64 KiB | 31 faults, 4,779 calls | Passed |
| | 65368f76 | 20003852, `--flash` | 25 faults, 5,340 calls | Passed |
| | 1eb6615a | 20003853, volumes of 64 KiB, and nine faults of processes, disks and copies | 25 faults, 8,894 calls | Passed |
| `checks.promises --tls --mirrored --cached --timers short` | 317ee296 | 20003854 | 27 faults, 3,833 calls | Passed |
| [crowds.py](breaking-second-copies-and-tracks/crowds.py), with TLS | 65368f76 | 1 and 2 | 32 faults, 377 changes, 13,504 answers | Passed |
| | 1eb6615a | 3 | 25 faults, 230 changes, 8,122 answers | Passed |
| | 74a1d364 | 4 | 16 faults, 177 changes, 7,201 answers | Passed |
| The outside recorder | 65368f76 | 3852, `--sims stored --faults all --timers deep --disks 2` | 20 faults, 41,882 fields | **Failed**, by its own mistake |
| [siblings.py](breaking-format-7/siblings.py) | 1eb6615a and 74a1d364 | 3851 and 3852 | 37 faults, 4,520 reads after a change, 1,758 refusals of a token just revoked | Passed |
| [basins.py](breaking-format-7/basins.py) | 74a1d364 | 3853, with flash | 13 faults, 31 harmed aprons, 8,028 boxes, 5,333 points, 1,031 reads of Zarr | Passed |
| [edges.py](breaking-second-copies-and-tracks/edges.py), in the simulator | 1eb6615a | Four scenes | 240 points of a crowd, some off a regional grid | Each got what it gets alone |

`crowds.py` splits two runs of over 400 steps between two sites, 30 ms apart. Their writers save, correct, withdraw and reinstate steps, while six analysts ask for points, boxes and maxima, and five ask one gateway for the latest steps on one beat. An outsider asks on that beat too, and was refused all 3,945 times.
An answer must equal one of the run's states between the call's start and its end. Nodes, gateways and catalog members are killed or paused, the link is cut, and nodes return with old or empty disks. Second copies are damaged, or given the bytes of other copies, earlier ones included.
From seed 2 on, two nodes or a whole site are killed too. From seed 3 on, the values of an answer that lacks a site are checked as well.

**The runs did take the new paths.** Each site of `crowds.py` had about 10 to 30 second copies. In seeds 2 to 4, wrappers in the servers counted at least these:

| Path | Times |
| --- | --- |
| A call on a track | 46,252 |
| A long TLS message's turn on a thread | 15,710 |
| A section of an answer | 852 |
| One request for several of a crowd's points | 1,766 |
| A plan kept for other dates | 4,365 |
| An early read kept under a new plan | 161 |
| Second copies put in doubt | 40 |

The third promise check copied 15 MB, and dropped 42 damaged copies. The first two copied under 1 MB each, and never drew the fault that spoils them.
As a control, gateways were made to keep every prepared selection for ever. `crowds.py` then failed before its first fault, on false refusals and a wrong answer.

## The failures

- **The recorder** sent two corrections as parts with no `attempt`, and called their refusal a breach. The lake has refused such parts since before 8d14093c. The recorder sends every save of that run in parts, even one that has no number.
  It broke no other rule, and caught all 30 errors that it planted. As the manual allows, a site that was cut off accepted a revoked token three times.
- **A Zarr reader** raised once in `basins.py`, when the gateway in its address was dead. It got no fill value.
- **A first start of `crowds.py`** misspelt a statistic, and was stopped while its lake was starting.

## The changes to the checks

These are the commits from 7f0f612b to 17bbd53c that changed a fault check. A new excuse, rest, longer limit or feature switched off counts as weaker, even with a good reason. [An earlier review](checks-under-format-7.md) has those before.

### Weaker, and made strict again

| Commit | Change | Now |
| --- | --- | --- |
| c446d130 | A storm with second copies demanded a p99 under 0.25 s, in place of twice the healthy one. That was 0.108 s, and a struck machine gave 0.110 to 0.181 s. The scenes also measured their own capacity, so costlier reads would have lowered their load | Twice the healthy p99 again, and a bound on a point's work. The places stay even, where they were random |
| 8c8f54c0 | The overload was played only with `cached_share: 0`, and no scene filled a site that had second copies | It is played with and without them, and that scene is back |
| 5fa90bdd | After failing reads, a shard could lose its apron for good | It must be as before once it is read |
| 0e6e4ac8 | With sentinels, the third promise rested on clocks while a gateway was removed, too | They were taken out, and the promise is as it was |

### Still weaker

| Commit | Change | Remark |
| --- | --- | --- |
| 161bcffe | `test_waiting_stripes.py` sleeps 3 s, where it waited until the stripe was built | The stripe is now built after the wait, so that state is gone. But the test can pass before its job has begun |
| bf46069d | The simulator has no tracks | They need real descriptors. So no simulated seed says anything of the path that nodes read on |
| 22e6c3f1 | The judge lets one withdrawal stand for two rivals | It is a new excuse, but narrow, and the older reference model agrees. The attempt that it names need only have begun the step |
| 7b63d1c7 | Writers name their project after 2 s of being asked to, where they waited 20 s or never did | The workload changed. Such a refusal is still judged, by the rule for `Unnamed` |
| 18e87ec4 | A scene waits up to 2 s for a new holder of the log before its second kill | So it no longer kills a second holder before the first has a successor. The same commit adds a race of drains |
| b90cf9b0 | The leak test no longer asks a gateway for its summary, as one of the first release would | Summaries between gateways are no longer filtered. The walk of every route as an outsider stays |

### As strict, or stricter

- **c6b404d6 is stricter,** since scenes with a control replace a chosen seed.
- **b3ea9128 is stricter.** The judge demands an apron's length and checksum, and no fault excuses a wrong one. It still passes a shard with none, and it takes the length from the lake's own `zones_of`.
- **7c3c64c3, 30890b81 and 640d25e0 are stricter.** The first restores all machines but one. The second brings back four demands of overload, and the third adds popular series. That crowd is all admins, so it cannot show a leak between projects.
- **6d390845 is as strict.** The bound on stalls stays. The demand that work be off the loop went with its thread, and a count of Python calls replaces it.
- **df9ba466 is as strict.** It makes true what the test always assumed. By hand, a gateway that kept the silent site's summary refused the values, and marked its listings partial.
- **469b5de7 is as strict.** One slow basin is one sample where it was four. A first batch may be five times the usual size, and the test of the order by machine went with that order.
- **15110996 is as strict.** Its bound follows new constants, and allows slightly fewer rebuilds than before.
- **The others** add scenes, end an expected failure, or follow renamed code. 5a5f5378 extends a planted bug to early rounds.

### The new limits in the manual

Each new line of [what no lake can know](../docs/promises.md#what-no-lake-can-know) has a page that gives two histories which look alike, or shows that no order fits.
[One page](what-sites-cannot-know.md) has revocations behind a cut, rivals' events, a restored maintenance, groups, rescued messages and older tokens.
The rest are with [3007](bugs/3007-running-totals-in-netcdf.md), [3010](bugs/3010-unfinished-record.md), [2080](bugs/2080-zeroed-message-passes-as-padding.md) and [2860](bugs/2860-publishing-opens-a-side-name.md).
Two are choices as much as limits. A lease would bound the rights of someone who has left a group, and ending all older tokens at the upgrade would close that leak. The page weighs both.

## Not tried

- Separate machines, real power cuts, real hard disks, and loss on a link below TCP. `--isolate` needs `nft`, which the machine lacked, so nothing was cut within a site and no real disk was full.
- Overload under faults. No run was loaded until it was refused.
- Rows wide enough for bands of cells, anomalies in two passes, percentiles and many regions. Beside the promise check's statistics, only maxima were checked.
- Units, STAC, intake and imports. Mirrors and maintenance were not tried together with second copies.
- A writer that leaves during its commit, except by chance, and a restore of the log's five holders on flash, except by the one run's drawn faults.
- Subscriptions and expiry in `crowds.py`, which only the promise check and the recorder judged. Sites of more than three gateways, and upgrades.
- Full simulator seeds, and any change of the source after 74a1d364.
