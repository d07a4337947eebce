# The promise check gains slips, bad disks and the front ends

## The problem

The [promise check](promise-check.md) passed the release through 1,442 faults, and then a rename of nodes deleted a site.
It had struck only with crashes and damage, always with etcd and short timers, and read only through the native API.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Where does a foreign disk come from? | A lake with the same names and ports and another secret, given 5 s of the same workload | Its volumes then have the same numbers and addresses, so a lake that is fooled gives wrong values. Its etcd folders name this lake's ports, so they dial nobody else. |
| Must the lake serve from a misplaced disk? | Renamed and swapped nodes' disks may stay so. Clones, foreign disks and swapped members are put right after 5 s or more | Refusing those is right. Only the answers are judged meanwhile, and a foreign node's files are compared byte for byte. |
| How does a disk hang? | A preloaded library blocks reads, writes and syncs under the node's folder in `flock` | A FIFO in place of a file needs a restart and cannot be undone. A first version slept in a loop, which uses CPU as no hung disk does. |
| What is a fault of the embedded catalog's "member"? | Its file and all the site's gateways | They share a machine, and every older kind then runs unchanged. |
| Lost fields are outside promise 1 | The fault writes two streams of its own, destroys every copy in one, and records which keys are on no disk | All other rules still apply to its reads. `lost` said of any other field is a finding in every run, and that rule found the worst fault below. |
| A restored site loses acknowledged steps | It comes after the sweep and the census | Otherwise every rule would need an excuse. |
| CoverageJSON's `null` is a missing cell or no field | Ask for one point. Where ecCodes has a missing cell the key is not judged; elsewhere `null` counts as undelivered | The format cannot tell them apart. |

## On the release

Commit 5a6c5d5, seed 1, 30 to 70 s of load. In most runs the wait for recovery was cut from 120 s to 25 s, to save time on sites that never recover.

| Fault or client | Catalog | Chief findings (times) |
| --- | --- | --- |
| `rename-nodes` | etcd | A step is unreachable though all is healed (22) |
| `rename-nodes`, `restart`, `cut-link`, default timers | Embedded | The same (30) |
| `swap-disks`, 6 nodes | Embedded | The same (6) |
| `foreign-disk` | Embedded | Values differ from ecCodes (18); another lake's disk is changed (15) |
| `foreign-machine` | etcd | Another lake's disk is changed (8); values differ from ecCodes, through EDR too (2) |
| `foreign-catalog` | Embedded | An acknowledged step is lost (16); wrong sequence (127); values differ (31); a revoked token works (6) |
| `old-machine` | Embedded | An acknowledged step is lost (77); wrong sequence (358) |
| `old-catalog`, with `swap-catalog-disks` | etcd | Sites never recover under gateways that kept running; a step is unreachable (16) |
| `lose-wal` | Embedded | An acknowledged step is lost (2); wrong sequence (22); values differ (19) |
| `replace-catalog-file` | Embedded | Sites never recover; a step is unreachable (38) |
| `hung-disk` | Embedded | A call waits out the hang (17); the node is not marked (6 of 6) |
| `failing-disk` | Embedded | The node is not marked (1 of 3) |
| `lose-fields` | Embedded | Not listed as lost (9); withholds sound fields (12); not in the status (3); `replayed` and not held (3) |
| `old-site` | Embedded | A subscriber past the head is not told (6 of 6) |
| Two subjects, one cursor name | Either | A step is skipped (5 in the first run) |
| EDR, with `cut-link` and restarts | Embedded | The list of collections is short without a word (3); a stored collection is denied (3) |
| Polytope | Either | Nothing of its own. It passed on the wrong values and omissions of the faults above. |
| `clone-disk`; `swap-disks` with 4 nodes | Embedded | **Passed.** Of three copies on four disks, a swap leaves two in place. Hence `--nodes`. |

## What it found in the mended code

| Commit | Finding | Cause |
| --- | --- | --- |
| 7df1271 | No site settled after `failing-disk` | The failure of a job that runs once stayed in the status for ever |
| 7df1271 | A disk gave `EIO` for 20 s and its node stayed up, 1 time in 3 | Only hangs were watched. The same error also emptied the node's journal. |
| d158b3a | EDR refused `partial=true` for a collection that only a silent site had | The collection is looked up before the request is judged |
| 4badc0a | A refused foreign disk's journal changed, every time | The node opened it at start |
| 4badc0a | **A step was acknowledged with no copy on its volume's disks**, and was called `lost` a second later. Seed 8: once in six swaps | An upload that waited for nodes reached them after they had returned on each other's disks. Clean-up then found the stray copies needed, and kept them. |

## Where the check was wrong

| Mistake | Now | As strict? |
| --- | --- | --- |
| Polytope's dialect repeats a value where two grids share the cell, which counted as delivered twice | Equal repeats count once | Unequal ones still fail |
| No key could be `absent` beside an `unreachable` one. A site that answers may now list just the steps whose nodes are down. | Allowed if the entry names one site, only fields sent to it, within 20 s of a fault inside it | No: there, a claim of absence fails only when it is false |
| With only slips that stop a site, back to back, under half the listings were served (seeds 9 and 10) | The site rests for as long as such a slip took | The bound is the same, and the faults are fewer |
| A reduction that named a site as unreachable had to leave out all of that site's steps | It must leave out exactly those that it lists | Yes |
| Restoring a live catalog's files raised when a gateway removed the `-wal` meanwhile | Times and modes are set on the open file | Yes |

Before, a subscriber's `Conflict` was always excused. It is now a finding anywhere but past the head of a restored site.

## Longer runs

On ten shared cores. Runs of 80 to 110 s with a few kinds each, seeds 1 to 10, gave the findings above.

| Commit | Options | Faults | Requests | Verdict |
| --- | --- | --- | --- | --- |
| 83cf74f | `--seed 12 --seconds 300 --analysts 6 --catalog embedded --nodes 5` | 98 | 27,425 | **Failed**: A, B and C below. Stopped during the sweep. |
| 06dd6ca | `--seed 13 --seconds 170 --analysts 6 --isolate --tls` | 45 | 11,818 | **Failed**: A |
| 06dd6ca | `--seed 8 --seconds 130 --analysts 4 --catalog embedded --nodes 6 --default-timers`, with `swap-disks`, `rename-nodes`, `foreign-disk`, `hung-disk`, `lose-fields`, `cut-link` | 23 | 11,211 | Passed |

Seed 11 does not count: `nft` was not installed, which ended each site's faults at its first partition.

| | Finding | Likely cause |
| --- | --- | --- |
| A | After `foreign-machine`, the foreign disk's `journal.sqlite-wal` and `-shm` have changed | The foreign catalog beside it vouches for it until the other disks are heard |
| B | After `replace-catalog-file`, one gateway said "disk I/O error" for good | It reopened the files in the middle of the copy |
| C | A request for two days at one site got the first, and the second was not listed | That site held days 1 and 9 of the series, from which a cadence of eight days is inferred |
