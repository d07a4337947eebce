# Breaking version 0.4

A model that wrote none of the source tried what had changed since e4f42982, on real processes on one busy machine. It checked answers against its own calculations.
Every trial was then repeated on 0e9a9f9b, which has the frozen source. The counts below are from that repeat. The scripts were throwaway ones, and are not in the repository.

## What it found

| Find | How | State |
| --- | --- | --- |
| A resumed download had 1,025 of 1,400 fields, and was not marked as partial | Each step had its own upload, all but one expired during the request, and the source's gateways restarted. With 14 uploads it was whole | [Fixed](bugs/689-short-cut-expires-a-running-download.md) in 793cacda |
| With `month=7`, 19 of 192 counts above a daily percentile were wrong, and marked as whole | The same request without `month` gave other Julys | [Fixed](indices.md) in 98666802: such a result is not whole |
| Damage to one disk killed its whole node | The trial cut every large file short, and one was SQLite's shared memory | [Fixed](bugs/1362-one-disks-journal-kills-its-node.md) |
| A dead node made sealing ask for more room | The logs were searched for errors after each trial | [Open](bugs/1420-dead-node-is-taken-for-a-full-site.md) |
| Some commands do not name a closed site | [A newcomer's trial](newcomer-trial.md) | [Fixed later](bugs/1421-closed-site-is-not-named.md) |
| A second site, or `reinstate`, can put a CF period beside the same one with another time stamp or units | Requests are then refused as ambiguous, so no value is wrong | Open |
| The model disagreed with a sound lake at seed 9005 | A client that had found its site off entered by another, just after a cut. Eleven other new seeds had no disagreement | The check was mended in 0e9a9f9b |

The first came from the manual. Rewording its limit of 1,024 expiries meant reading the code that keeps them, on which a new feature had just come to rest.

## Tried, with no wrong answer

| Trial | What was done | Result |
| --- | --- | --- |
| The read path | 36 analysts asked for points, boxes, area maxima and whole fields of a growing run, open and sealed, with TLS and the page cache emptied. The site had six nodes of three disks. Nodes were killed or paused, up to three at once. Disks were pulled, replaced, hung, damaged, cut short or made to fail, and a gateway was killed | 50,386 answers equalled ecCodes' bit for bit. 104 requests were refused as `unreachable`, all with three nodes dead, and 6,313 got 429 |
| Overload, in the same trial | All nodes were stopped for 99% of the time, for 23 s | That caused 6,047 of those 429s. There was none in the 3 s that began 5 s later |
| Prepared answers | 90 random changes of 14 kinds. After each, all six gateways got the same requests, also from an outsider, and an old snapshot was read | 4,860 answers and a subscriber agreed with a dict of the fields. Snapshots were compared only until the first `release` |
| The same, with mirrors at all sites | 17 of the 90 changes began or ended a maintenance | 3,870 answers agreed, and each site ended with exactly the run's fields |
| Indices | 700 random chains of windows, spells, excesses, anomalies and base periods, with gaps, NaN, three calendars, joins and three sites, half of them sealed | 689 agreed with NumPy, in values and in which successive periods are whole. 11 were refused for want of a full window |
| Indices from NetCDF | Rx5day of a rate, with a mask before and after it, and through the shell. TX90p and WSDI | They agreed with xarray and xclim |
| Bad input | 1,200 garbled reductions over HTTP, in six formats | No status of 500, and no hang. The values of the 182 that were accepted were not checked |
| Mirrors | A ring of three with short expiries, overlapping orders, a crash before an extension, a full quota, and an outsider's order | Each kept and let go what the manual says |
| What outsiders learn | `usage` as an outsider, a member and a site's admin, around a publication. Seventeen other calls while the private run's site was closed | No private name or count showed |
| Maintenance | Restarts of all other gateways, a stale account behind a cut, two closed sites, a revocation, and rescues of the closed site and of another | No answer was short without saying so, and no extension or withdrawal was lost |
| Long requests | Restarts of the source's gateways after an expiry, a release, a withdrawal or a maintenance, and a cut of 8 s | Each answer was one snapshot, or was marked as partial |

The longest wait was 24.6 s, which is the length of the overload. One such wait was counted under a hung disk, probably because the overload came next. With only that fault for 90 s, the longest of 29,637 waits was 1.4 s.
The hung and failing disks were made by a preloaded library, which may not catch the reads that go past the page cache. Fields had 12,288 cells, and 196,608 in one run before the freeze.

## Changes to the checks

These are the commits by the author of the [checks of mirrors and maintenance](checking-mirrors-and-maintenance.md), as sorted by this reader. The labels are model-labelled.

| Commit | Verdict | Why |
| --- | --- | --- |
| b13a7fa9 | Stricter, with one weaker part | It adds mirrors and maintenance to the model. But at a cut, it now also allows that other sites have not heard of the last attempt, and that applies to the old seeds too. The manual already said so, and the old model still passed seeds 1 to 120 on d20e6a6e |
| 5202f9c6 | Stricter | It adds a workload and its judge. The plain workload's faults, limits and rules are unchanged |
| 21cb07b3 | Stricter | A site now goes on saving behind a cut. The judge is unchanged |
| 6542eab8 | Weaker | It allows three more outcomes, only with a mirror or a closed site. Two follow from the manual. The third, that a step which is hidden at once is not extended, did not. The manual now says it |
| a9e84292 | Weaker | After seed 123 failed, the judge stopped expecting a site's first step behind a cut in a mirror that has caught up. It is as strict as the manual, which already left that out of the lag |
| 0e9a9f9b | As strict | After seed 9005 failed, the player connects anew to a site that returns. No rule changed, and that seed now passes |
| 627fc012 | As strict | Each planted bug must break the same rule as before, in a shorter history. The long history must still pass without a bug |
| edf7247a | As strict | After seed 151362 failed, the model lets a last part discard the waiting parts of lower attempts, as the first rule for parts in the manual says. One required outcome replaces another, and none is added |

On 627fc012, these checks still found all five of their planted bugs.
