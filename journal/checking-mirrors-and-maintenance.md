# Checking mirrors and maintenance

## The problem

Only their authors' scenes tested mirrors and maintenance. Neither the reference model nor the promise check had them, so nothing met them with random calls or random faults.

## The choices

**The model adds calls to a seed's history.** New kinds among the drawn ones would have changed every seed's history, and so every recorded one. `--mirrors` and `--maintenance` insert theirs with dice of their own.

**A closed site follows the usual rules.** The manual says that changes count for its fields at once. So the model has no queue of changes to apply on its return, and any difference that the return makes is a disagreement. That choice found most of the bugs below.

**The promise check has a second workload.** Closing a site under the first one would have needed a new excuse in most of its judge's rules. `--mirrored` has its own clients and judge, and shares the faults.
It leaves out the four kinds of fault that write at the site they strike. A seed of the first workload had the same digest before and after the change.

## What they found

| Commit | Histories with both options | Disagreed |
| --- | --- | --- |
| Before b13a7fa9 | 200001 to 200400 | 11 |
| 21cb07b3 | 200401 to 201000 | 9, of which 3 were the model's mistakes |
| 6542eab8 | 201001 to 201500 | 1 |

| Bug | How it showed |
| --- | --- |
| [1341](bugs/1341-replaced-version-returns-after-maintenance.md) | **A wrong answer.** A version that was replaced during a maintenance was served again after it |
| [1342](bugs/1342-account-states-findings.md) | Reads were refused, or empty and partial, once a higher attempt had saved a step that the closed site had withdrawn |
| [1343](bugs/1343-returning-site-reorders-changes.md), with 1344 and 1346 | After the return, subscribers missed events or heard one twice |
| [1345](bugs/1345-closed-sites-version-counts-as-a-rival.md) | `withdraw(site=)` acted during a maintenance where it would be refused |
| 1347, which is [1320](bugs/1320-mirror-lacks-a-replayed-step.md) | A mirror that had caught up lacked a step which only its own site had hidden |
| [1348](bugs/1348-snapshot-of-an-altered-account.md) | A fresh read during a maintenance got `Conflict` |

The second workload found none of these, since it makes no attempts, restarts or reinstatements. It found [1349](bugs/1349-caught-up-before-a-first-step.md), which is fixed, in [the last runs](promise-check.md#the-last-runs-of-version-04).

Planted bugs show that both can fail. The model finds a mirror that copies nothing, and an account that ignores changes. The workload finds that mirror, unlisted fields of a closed site, and swallowed backfills.
In a run of 20 s it met the ignoring account only as an unexplained `unreachable`, since it allows a withdrawn field to be called `maintenance`.

## Wrong guesses

- The model let a closed site's listed fields last another period, and had mirrors copy what a returning site expires at once. It also had a mirror extend a step that was hidden a moment after it was saved.
- It expected `Conflict` for a rival at a closed site. The lake says `unreachable`, as it does for a silent site's.
- It lacked three rules of the page on attempts. Seeds 103036, 103791 and 104674 showed two of them. The third allows a cut to come before the other sites have heard of the last upload. It rests on another's report of seed 103649, which agreed when we played it.
- Seed 151362 showed that the model's last part did not discard a lower attempt's waiting parts. In seed 9005, the player's client entered by another site than the player thought.
- The judge took a receipt's `unasked` to say whether the target had heard of a new source. A plain save leaves that empty, so simulated seed 123 failed on a sound lake.

## What neither covers

Two closed sites at once, `--stopped`, `--still-closed`, a rescue during a maintenance, projects and quotas of mirrors, and the refill of a lost field. Attempts meet maintenance only without faults or cuts.
The second workload does not count a mirrored field's copies on the disks.
