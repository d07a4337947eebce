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

## What it found

| Seed and faults | Finding | Reading |
| --- | --- | --- |
| 5, 45 s, cut links | Other bytes for a key were saved at a second site, though the two could talk | A third site was silent, so the first had saved the run in doubt, and such steps were not compared. Fixed |
| 2009, 90 s, links, kills and pauses | A late subscriber heard step 107, and then step 104 as a backfill | Its site had saved 107 before it heard of the restart of the same attempt, and logged the withdrawal after it. Fixed |
| 2002, the same | A lower attempt was delivered after a higher one was saved | The judge's mistake. The entry site's gateways were down, so the client had gone to a site that was cut off |

With lower attempts left unhidden at other sites, three seeds passed. The lake had answered `Conflict`, which the judge took for a right refusal. It no longer does, and a test plants that bug.

Not judged: parts that name no attempt and so mix two jobs, `replace`, `free` and `dry_run`. Those have only tests without random faults.
