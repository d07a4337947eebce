# What is due does not depend on the order of arrival

## The problem

[Recorded schedules](recorded-schedules.md) depended on the order of uploads, on purpose. A daily January that came before a 6-hourly February was a cadence.
The same January as a backfill was a gap. So copies, snapshots, restarts and merges between sites each had to imitate an order, and bugs 684, 767, 769, 781 and 813 lay in such places.

`tests/catalog/test_arrival_order.py` saves the same steps at once, and then in other orders at up to three sites. It compares the missing fields of six requests, for 15 runs a seed.
The release fails four of four seeds.

## The options

| Option | Result |
| --- | --- |
| Judge as if the steps had come in order of time. The spacing up to each time is a staircase, which merges in any order | Weighed, not built. It keeps denser runs whole, but also calls a January whole whose other hours were lost, even where the release refused it |
| `ingest` declares what its files show | Not built. The verdict would depend on how steps are cut into uploads, and a guess would pass for the writer's word |
| **One spacing for each variable, made only of divisors, extremes and unions** | A run that turns denser or longer is refused until it is declared. The refusal prints the command |

We took the third, because its failure is a refusal. What no rule can find, an even loss from the start, is marked by `inferred` on the answer.
Stored runs keep the earlier spacings that their site had accepted. The migration turns those into dated schedules that still count as inferred.
A run that turned denser just as it changed sites has no such record, and must be declared.

## The other rules

- **A forecast's steps.** A commit used to note the steps that other parameters of its stream had. Now each site tells its runs' steps when they are read, which works across sites and also ends 767.
- **Constants** go by the steps that were ever saved, and not by those that are live. A declared variable is no constant. That alone would refuse every run whose one schedule also covers an earlier orography,
  so a short list of fixed surface fields never stretches a run. A word `once` in schedules was weighed, but every such job would have had to change.
- **A variable with no readable step** stays due. A run that stopped one was refused until that variable expired, and was then called whole. The cost is that withdrawing a whole variable now needs `irregular` too.
- **Declarations** are never dropped. A snapshot's history keeps only what each one changed, so it needs no cap, and goes when its variables are forgotten.

## What went wrong

- The first fix of 813 told every variable of a site that has only one step. Planning one of 5,000 variables went from 0.5 ms to 51. Such a site now tells one entry, and is asked for its variables only if another site has the run.
- Four seeds passed at once, but 10 of 100 failed. Whether a late member had "begun" went by one site's spacing. It now goes by that of all sites.
- The reference model found that an expired parameter was not due at a forecast's later steps, and that a restarted one was reported for a date in 1970.

## What it costs

Medians of CPU time in ms, on a busy machine.

| | Planning, before | after | Judging, before | after |
| --- | --- | --- | --- | --- |
| The main job: 8 series of 30 years at three sites | 0.58 | 0.53 | 0.33 | 0.29 |
| The same, declared | 0.59 | 0.58 | 0.65 | 0.66 |
| A range of steps, for one of a forecast's 5,000 variables | 0.18 | 0.96 | 0.42 | 0.49 |
| `date=all`, for one of 5,000 variables that have one step | 0.46 | 2.4 | 0.55 | 1.3 |
