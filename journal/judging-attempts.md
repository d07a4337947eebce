# Judging attempts, joins, publishing and reinstating

## The problem

The judge of simulations assumed one writer, whose changes have one order. Attempts break that on purpose: jobs run side by side, at any sites, and for each step the highest wins.
It also let a subscriber miss a replaced step, or hear one late, near a fault.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Put several jobs into the one writer's timeline? | No. They have a workload and a judge of their own, both `jobs.py` | Without an order the question is per step: which attempts had been saved, and which begun? That needs no timeline |
| Reinstating | A change of the one writer, which makes a new version with the old bytes | Every rule on answers, snapshots and subscribers then holds for it unchanged |
| Publishing | Likewise. Before it the outsider pries, and after it the outsider's reads are judged as anyone's | A published run that is hidden again is just an acknowledged step left out. These runs have a project and an `expver` of their own, so the others' secrets stay secret |
| A project behind a cut | Half of a project's later steps name no project | The site that takes them may never have heard of the run |
| Joins | A second run fills the jobs' days, and counts as an attempt below all others | It may be delivered only if the first run had no such step, or its site is named as silent |

Three attempts write each run, in parts or whole, and start in any order. Some die after the first part of a step.

## Subscribers

No fault excuses a late step now, and the search for a reading of the events that fits is gone. One allowance is left.
A silent site saves a step and withdraws it with `site=`, and the run then saves that step at another site, where it directly follows the last one told.
No gateway on that side can know of the first. To wait for it would stop every subscription at every cut, so the subscriber never hears of that step or its withdrawal.
[A later entry](order-near-faults.md#waiting-for-every-silent-site) removes this, and goes through the allowances that were added below.

## What it found

| Seed and faults | Finding | Reading |
| --- | --- | --- |
| 5, 45 s, cut links | Other bytes for a key were saved at a second site, though the two could talk | A third site was silent, so the first had saved the run in doubt, and such steps were not compared. Fixed |
| 2009, 90 s, links, kills and pauses | A late subscriber heard step 107, and then step 104 as a backfill | Its site had saved 107 before it heard of the restart of the same attempt, and logged the withdrawal after it. Fixed |
| 2202 and 4 more of 24, 120 s, links and pauses. Also on real processes | A joined read got `Conflict` for two attempts | Joined reads did not check that sites agree on attempts. Fixed |
| 2201, the same | All three parts of a first step stayed pending | They were staged under two stand-ins for a project. Fixed |
| 2201 and 3 more | A subscriber heard a step twice, with no withdrawal between | A site's steps in doubt were followed as another run. Fixed |
| 2204 | A step and its withdrawal went untold, though every site had confirmed the withdrawal | The subscriber now waits if the record shows a withdrawal at the silent site |
| Real processes, no fault near | Two attempts saved one step at the same instant, and a subscriber heard only the loser | The winner passed for a copy. It is now told, at worst as a backfill with no withdrawal before it, which the judge allows only for uploads that overlapped |
| 2216, after most of those fixes | Reads got `Conflict` for a second, after a paused site had committed a higher attempt | The sites now compare their records before they refuse. The seed passes, but with another history, so that is not proof |
| 2220, likewise | An outsider did not get a published run's new step, in an answer marked partial | As designed: its site had been cut off from the publication, and kept the step private. The judge allows just that |
| 2002, as 2009 | A lower attempt was delivered after a higher one was saved | The judge's mistake. The entry site's gateways were down, so the client had gone to a site that was cut off |

On 69ac5d1, with all those fixes, seeds 2212 to 2241 kept every promise through 2,381 pauses and cuts. Before them 8 of 24 such seeds had failed.

With lower attempts left unhidden at other sites, three seeds passed. The lake had answered `Conflict`, which the judge took for a right refusal. It no longer does, and a test plants that bug.

Not judged: parts that name no attempt and so mix two jobs, `replace`, `free` and `dry_run`. Those have only tests without random faults.
