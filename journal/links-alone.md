# Faults of links alone, and merging under faults

## The problem

On 001795e, 28 of 29 ordinary seeds of 200 s kept every promise. With only `cut-link` and `cut-link-one-way`, 9 of 21 seeds of 80 s broke one.
In an ordinary seed each site has a fault every few seconds, and any refusal within 20 s of one is excused. So more faults made a weaker check.
A quarter of the seeds now draw the faults of links and no others.

## What they found

All three causes lay in [doubt about a project](attempts.md#whose-it-is-in-doubt), which needs a run that begins at a site while another is silent.

| Seeds | Finding | Cause | Fix |
| --- | --- | --- | --- |
| 849010, 860010, 860104 | A step of two jobs is delivered | Its makers were kept under the name that its parts had waited under, with the stand-in for its project. Once the doubt had ended, the part that showed the mixture looked under another name | A saved step is remembered without its project |
| 860017 | One of two fields that fit is chosen without a word | The site in doubt was left out of the answer. That was marked only if the run had attempts, and the other site had every key on another grid | It is always marked |
| 849003, 849012, 860005 and 7 more | A site is called unreachable with no fault near it | A run began openly at one site, and moved on before its record had. The second site could not ask the third, so it stayed in doubt, and was left out of answers even at its own gateway | See below |

The causes were read from the records of 860005 and 860017, and from the reports of the others. Each has a test that fails without its fix.

| Option for the third | Verdict |
| --- | --- |
| Excuse a site that may be in doubt | It weakens the check, and the answers stay partial for as long as any site is silent |
| Let the entry gateway ask every site, and end the doubt | It helps only where the entry hears the site that the other cannot |
| **End the doubt once the open record shows the same kind of writer** | Chosen. Had the record come before the upload, there would have been no doubt. So the outcome no longer depends on which came first |

It opens nothing that the other order would have kept private. That includes an admin's run that began openly at a site which had never heard of any project.
If another kind of writer began the open run, the doubt rightly lasts, and the site is still listed as `unreachable` though it answers.

## Revocations

Two of 82 short seeds had served too few of their one to three revocations. Those histories could not be repeated. So three seeds were run with ten times the calls,
under long outages. Of 88 grants and revocations 6 were refused, each after 20 s or more in which a site was down or waiting for a node, and two others took over 10 s.
The judge did not know which site such a call needs, so any fault anywhere explained a refusal, and none ever forced one. The record now names the site.
Only a fault inside it explains a refusal, which is stricter. A refusal during its outage no longer counts against the share that is served, which is weaker, and is the rule for writes.

## Merging and rewriting

Ordinary seeds merged next to nothing by copying, and never met a stripe of records. The nodes' counters start again with each restart, so the simulator now counts stripes itself.

| Obstacle | Change |
| --- | --- |
| A series merges at 1,024 steps, or an hour after its end under default timers | The simulator merges at 96 |
| Few series filled two layers | A client ingests files of 32 steps |
| That client still merged nothing. On 768 cells, headers and bitmaps are over an eighth of a stripe, and some packings are kept as records | It has 3,072 cells, and simple or CCSDS packing |
| Only a site of format 2 seals records | Every fourth seed seals them for its first third |

## Runs after the fixes

Seeds that were still running when a batch was stopped are not counted.

| Commit | Seeds | Broken | Stripes merged by copying, and rewritten |
| --- | --- | --- | --- |
| 3bd7da5 | 19 of 80 s, the three faults of links | None | 112, 201 |
| 8b311cb | 32 of 80 s, only cuts, from 867000 | None | 179, 353 |
| 8b311cb | 40 of 80 s, from 867100 | None | 256, 387 |
| 8b311cb | 15 of 200 s, from 867200 | 1 | |

Seed 867211 is open. Lynx, behind a cut, saved a step and withdrew it with `site=`, and Kestrel then saved that step. A subscriber heard only Kestrel's.
That is [the one allowance](judging-attempts.md#subscribers), but for its entry site, which was Lynx. Lynx's gateways were refusing subscribers then, so its client had probably gone to another site.
The record does not say which site answered a subscriber, so that is not proven.

## Open: 5 of 244 seeds on ba84984

These had 200 s each and every option left to the seed, from 870000 on. Twenty more were stopped before they ended.
Seeds 870068, 870240 and 870245 have [since been explained](last-storage-seeds.md).

| Seed | Finding | Reading |
| --- | --- | --- |
| 870068 | After `lose-fields`, "the last copy of a live field is gone", and three fields are called lost that the fault did not list | It repeats. The copy was in volume 253, whose bytes the lake had already put aside on two other nodes as `unnamed`. So it is probably what a write left when it went round a late node. The fault then destroyed the copies that the catalog names, and counted the leftover as a survivor. That would be the check's mistake, but it is not proven |
| 870192 | An acknowledged reinstatement leaves the step out | It looks like [seed 931009](promise-check.md), where a site that had not yet heard of a restart still offered its old version |
| 870103 | A withdrawal is announced without its reason | Not diagnosed |
| 870240 | A write that ends in `Conflict` takes 18.6 s beside a bad disk | Not diagnosed |
| 870245 | A call is refused, and no fault explains it | Not diagnosed |
