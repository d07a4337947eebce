# Subscribers' order near a fault

## The problem

About one simulator seed in twelve broke Snapshot or Exactly once on a simulation with attempts, and the judge had gained five allowances after earlier failures.
A seed takes five minutes. So the model in `tests/gateway/test_merging.py` was given jobs side by side and reinstatements. It runs 80 histories a second on four cores.

## What was wrong

| Found by | Fault | Now |
| --- | --- | --- |
| Seeds 830039 and 830051 | Two attempts saved one step at once. The second passed for a copy. When the loser was withdrawn, nobody knew which had been told, so the winner came again | No step passes for a copy while its sites have different records. The subscriber's gateway has them exchange those, and looks again |
| The model, 9 of 2,000 histories | The withdrawal of a replaced step lay beyond the changes that its site had sent, so the winner came first, and again after it | The gateway asks for eight times as many, until it has it |
| The model, 1 of 1,500, and seed 830040 | A step that had been withdrawn and reinstated was ordered as if it had never gone | Its log says whether a withdrawal follows |
| Seed 830058 | A site told its last step, and then could not compare keys. A restart elsewhere passed for added variables, and hid nothing | A site that answers in part counts as silent |
| Seed 830066 | Two sites were in doubt about a project at a snapshot. One then settled it, and `as_of` got `Conflict` | The other is left out and marked, as in any request |
| Seed 841213 | A site died before it had passed on an attempt, and the answer blamed the site that was to hear it | Both are read again |
| Seed 842118 | A site withdrew its last step and saved it again. The run left it behind a cut, and subscribers heard the next steps first | They wait while the site of their last step is silent |
| Seed 850004 | One site was in doubt about a run's project and another was not, so their attempts were in two records. The second saved a lower attempt. Reads left out the first, and gave that one as whole | Such an upload gets `Unavailable`. An answer that leaves out a site's steps of a run with attempts, because they cannot be compared, is marked |

The readings of 830058, 830066 and 850004 come from their records. Each has a test that fails without its fix. The seeds pass too, but with other histories.

## Copies

| Option | Why not, or why |
| --- | --- |
| Keep in the position which copy was told | It grows with every mirrored step, and a cursor is kept in parts at several sites |
| Send each step's attempt with the log | A site would go through all claims for all steps that were heard, at every look |
| Make every claim urgent | Two more round trips for each step of every numbered job |
| Wait for the background exchange | A job that saves a step a second keeps the records different for good |
| **Exchange the records when a step is at two sites** | Chosen. A run that only moved pays nothing |

## A run that leaves a silent site

Version 0.2 told the next step whoever was silent, so that subscribers followed a job to another site at once. That cannot be right: the silent site may have
taken back the last step, and nobody on this side can know. The promise says "possibly late", so they now wait. The price is real, since a run often moves because its site is down.
A selector that names the other sites goes on.

That also made a rule needless which left out a silent site's withdrawn step once later withdrawals had been heard. Such a step is now told.

## Waiting for every silent site

One exception was left: a step was told if it directly followed the last one at the run's usual spacing, and the site of that last one answered.
Seed 867211 showed its cost again. A run went behind a cut, saved step 109, withdrew it, came back and saved it again. Subscribers never heard the first version or its withdrawal.
On their side that history is the same as a job that never left, so no rule there can tell them apart.

| Option | Why not, or why |
| --- | --- |
| Keep the exception, and say so in the promise | The promise then depends on a guess at the spacing, and the judge needs an allowance |
| Tell the other version afterwards | Its withdrawal would take back a step that stands, or the step would come three times |
| Refuse a withdrawal behind a cut | Wrong data must be withdrawn at once, whoever is silent |
| Wait only for sites that hold the run | A run's first move is the case that fails |
| **Wait for every silent site, unless the subscriber names a `site`** | Chosen. "Possibly late" allows it, and it is one rule |

The price is that a subscriber who names no site is late for as long as any whole site is down. Version 0.2 went on. The loss of one machine is no such outage.
Gone with the exception are the spacing and the last step in a position, the numbers of changes in a withdrawal, and the judge's allowance.

The exception had also saved a look. A change may be told only once all other sites have answered since it was made, which would have doubled every subscriber's calls.
So a subscriber now asks the site that woke it first and the others afterwards, and does not read a site's changes again while it asks the others.

## The judge's allowances

| Allowance | Verdict |
| --- | --- |
| A simultaneous winner may come as a backfill | It hid the first two faults. Removed |
| A step that was saved and withdrawn at a silent site goes untold | First narrowed, and then [removed](#waiting-for-every-silent-site) |
| A subscriber may wait for any site | Kept. Any silent site may hold the next step, so this is the price of order. Each wait still needs a fault that parts it from a site |
| A join may name the site of an attempt that is under way | Kept. That attempt may have hidden the step, so its site is the one to name, and the answer is marked |
| A site that missed a publication keeps new steps private, in a marked answer | Kept. Data stays private while its project is in doubt |

One rule was wrong. It let a lower attempt be read only if the higher one's upload had been cut off. In seed 842219 the higher one was saved first, and its site died a moment after
the other had. The rule now asks that of whichever upload came later.

The workload was wrong in seed 845107. It reinstated a day without naming variables, and so also brought back one that an earlier version of the step had been given, as the manual says. It now names them for such a day.

## After the fixes

On a205b99, 32 new seeds of 200 s kept every promise, with every option left to the seed. So did 80 of 82 seeds of 80 s shortly before it, with all these fixes, under cuts, pauses, dead sites, packet loss and rollbacks.
The other two served too few of one to three revocations. That is weak evidence, since several of the faults above showed in only one seed of about a hundred.

The subscriptions' code did not shrink: `gateway/following` went from 1,212 lines to 1,246.
