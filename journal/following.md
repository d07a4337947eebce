# Following a simulation across sites

**Problem.** The release followed one stream at one site. Of nine steps saved with a backfill, six were
announced. A subscriber at the wrong site waited in silence, and when a run moved, `after=5` passed over
the five steps at its new site. Each site now keeps a numbered log of a simulation's changes. Sites do not
agree on anything, so there is no one log.

## One order from several logs

| Option | Why not, or why |
| --- | --- |
| The new site goes on from the old one's last number | A run usually moves because the old site is down. It also fails when the run comes back |
| Order everything by the time of saving | Step order would then rest on two sites' clocks, and every step would need a stored time |
| Order everything by the step's time | Not stable. A backfill at the old site would slip in before steps that were already counted |
| **The subscriber holds a number for each log, and its gateway merges** | Chosen. Gateways keep nothing, and a position means the same at all of them |

The merge takes the first unread change of each log. An older attempt at the run goes first (see below), then a withdrawal
before what replaces it, then steps by their own time. Only a backfill or a withdrawal is placed by clocks,
from the last 32 commits' times. The kind of an event is worked out against what this subscriber was told,
which each site sends as packed moments only if there are several logs. That also drops mirrored steps.

Sites are not read at one instant. Step 5 can be saved at the site that was just read, and step 6 at the
one about to be. So a change is told only once a second round has followed the one that first showed it.
A step that follows on at the run's spacing needs no second round, and that is nearly every step.

## Restarts that cross

**Problem.** A site that hears of a restart late logs its withdrawals late, after its own later steps, and perhaps under a
later restart of its own. With one number a log they could not be told before the steps that replace them. Those were then
dropped as copies. Five rules for choosing the next log had been added, one for each finding, and the check avoided such runs.

| Option | Why not, or why |
| --- | --- |
| Stamp every change, and merge by the stamps | Order would rest on clocks. Nor does it help: behind a silent site, changes arrive in the past anyway |
| Make the withdrawals up at the gateway, from the restart | It would redo members, expiry and reasons, and a position in the middle of them is still no prefix |
| Keep log order, and pass over steps that are already replaced | Loses nothing, but tells live steps as backfills, and mixes the runs meanwhile |
| Let the gateway pull a withdrawal forward | It may be 10,000 entries beyond those that were sent |
| **Each site sorts what is unheard by attempt, and a position is a set** | Chosen. The merge is then a plain merge of sorted lists |

Each restart begins an *attempt*, which opens with the withdrawals of what it replaces. A withdrawal belongs to the first restart
that reaches its step, whatever made it. A position or cursor holds, for each log, a number and the ranges heard ahead of it.
Those are empty but for the seconds after a cut.

**The invariant** is about sets, not order. A subscriber has a step just when the changes that it has heard leave that step
standing in some log. A readable step goes untold only as the copy of one that stands, and that no log is about to withdraw. So
a wrong clock or a silent site can cost order, but no step. A hidden step that is passed over takes its withdrawal with it.

`tests/gateway/test_merging.py` drives three real catalogs with no servers. One job moves, restarts, backfills and withdraws
through cuts, and three subscribers keep only their position's text. Then rival writers and mirrors do so with clocks 20 steps
wrong. 3,000 seeds of each passed, and the suite runs 40. It showed three wrong guesses of mine:

- That a hidden step is outdated once another log has gone past the time of its withdrawal. 17 of 300 late subscribers lost
  one, since a backfill behind a cut is told ahead of its time. Only restarts and withdrawals now count as going past.
- That a step must wait for any withdrawal of its day. In 1 of 600 that was a later step's. It waits only for that of a step told.
- That a hidden step may pass a silent holder like any other. In 2 of 600 it came after its own replacement. It now waits.

Reading the code showed one more loss: a member that restarted at another site was dropped as a copy, since a withdrawal of some
variables left the step standing with all. A cursor now keeps its event's sequence, in place of counting copies again.

A look at a run of 262,800 steps at two sites takes 10 ms of CPU, and 100 ms for each 1,000 of 100,000 withdrawals.

When rival bytes were settled by withdrawing one site's step, nobody was told, as the other passed for a copy. Announcing every
withdrawn copy would repeat a mirror's steps. So a withdrawal now keeps which of its steps had a known rival, and those come again
as backfills from the site that is left.

Left: a rival that is withdrawn before the sites have compared it, in the seconds after a cut, still passes for a copy.
A step that is saved again at a site which has missed a restart can come without the withdrawal before it.

## While a site is silent

Holding everything keeps the order, but one site's outage would stop every subscriber in the lake. Going by
the last summary fails when a run begins and moves behind the same cut. The rule kept is about room: if the
step comes one spacing after the last, nothing fits between, and it is told. Otherwise it waits. A first
step has nothing before it, so it needs the silent site to have been heard, without the run, after that step was
saved. A restart waits for a silent holder only if it takes back a step that was told. Naming a `site` gives the release's behaviour, where unrelated sites never matter.

Five of 375 long simulator runs broke promise 4, and none was the crossing restart that was suspected.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 142, 530 | The rule for a run's first step was applied to the first two entries of each log. A site's second step, saved much later, leapt over a silent site's | It goes by when that step was saved |
| 195, 360 | A gateway that had just started took its empty catalog for its site's, and so "heard" that the site lacked the run | Its own view counts once it is read |
| 521 | A silent site's replaced step was told three restarts later, since by then no other log held that day | It is left out once a later attempt is heard. Nothing is told while the sites differ on a restart that has been reached |

142 was confirmed from the merge's inputs. The others were read from the record and the code.

## Cursors

| Option | Outcome |
| --- | --- |
| The whole position at a majority of sites | A site that is cut off could not acknowledge its own steps |
| The whole position at every site that answers | Resuming has to wait for all of them, or repeat |
| **Each site keeps the numbers of its own logs** | Chosen. These are the release's cursors, so those carry on. An acknowledgement needs only the site that the event came from |

## What a random run found

Nine writers moved, skipped, backfilled and restarted at random on three sites for 30 s, with a link cut
for 4 s in every 7. Each had three subscribers, which changed gateway at random: by position, by cursor and
by sequence. Each heard about 70 events. All nine by position were right the first time.

- Three of nine cursors gave every event once, but with sequences that went back. They had resumed while a
  site with part of the cursor was silent. That start now waits.
- One of nine by sequence heard a step twice and missed another. I had thought that counting again in the
  order of saving would match what a live subscriber heard. It does not for one that was catching up, and
  took a second site's backfill in step order. Now a commit notes that another site was already further on,
  and counting and telling use one rule. Behind a cut the site cannot know that, so a bare number can
  still be wrong there. A position cannot.
- With other seeds, two of nine by sequence were told that they were past the head, when the rest of the run
  was at a silent site that nobody knew to hold it. They now wait.

## Copies and corrections

The merge compared whole steps, which was enough while mirrors were rare. Once `copy` existed, an independent check found six faults without any outage.

| Fault | Cause | Now |
| --- | --- | --- |
| A field that was corrected at two sites was withdrawn twice, or was last heard of as withdrawn | A step that had lost any variable counted as having none | Each log says which variables a withdrawal takes, and which a step has left. It follows 16 such withdrawals of one step |
| A move, by a copy and a withdrawal at the source, told the whole run again | The copy passed for the withdrawn step's replacement | A log says which steps are copies. Once no original of a step is unheard, its copy goes before its withdrawal, and neither is told |
| A copy that landed just after its original was withdrawn came as a backfill, and was withdrawn again | Nothing that stood covered it | A copy is told only once its sites have the same record, and not at all if that withdraws it |
| The last live copy was hidden without a word | The expired original seemed to cover it | An expired step covers no withdrawal |
| A forgotten source's steps were told without dates, and then its copy's | Nothing linked them | As many dateless events are left out as there are copies. Which steps those were is not known |
| A step's second correction passed for its whole withdrawal, and its real withdrawal named one variable | The log kept one change for all of a step's streams, with the first one's key | Two more kinds of change say that other streams keep fields, or that several lost all |

Each has a test on real sites or real catalogs. The simulator's workload has no copies, so only `promise-check/copies.py` meets these under faults.
Its first run showed one more cause: a stream's variables stood for those of each of its steps, so a correction's event named unchanged fields. Each step now has its own.

**Still wrong.** In one further run of 45 s (seed 3233), 5 of about 27 simulations told some field once too often, in 22 findings, to live or late subscribers.
No field went untold, and none was last told wrongly. In the histories that we read, the run had been copied and also corrected or reinstated, and most had then moved.
Probably the source's changes of a step are all told before the target's, where no clock orders them. A log would have to say which change each copy follows.

## Catching up

Each change went through three objects and its own look-ups. A row of the log is now read at once. For 100,800 steps on an idle VM, three alternating runs of three
took 4.6 to 5.2 s before, and 3.6 to 3.8 s after. The first release took 1.3 s on another machine, and had no position to encode for each event. The rest is spread thinly over both ends.

## Corner cases

These rare cases complete [Subscriptions](../docs/subscriptions.md) in the manual. They describe the lake as it is now.

- The earliest of the sites' next steps comes first whatever its attempt or stream name. A step that was saved after a later one keeps its turn, unless its site could not know of that one.
- The steps that one call reinstates come in time order. Operational forecasts come by their start, and then by step.
- When one call hides both versions of a field, the subscriber gets one `withdrawn`.
- A version that is gone before the subscription reaches it is announced too, and so is its withdrawal. If it has expired and the subscriber has a version that stays, its event leads to that one. But a subscriber that has a version hears nothing of another that a higher attempt has hidden without hiding the subscriber's.
- A new subscription to a forgotten run gets nothing by a selector. By the run's name, it gets the steps since the last withdrawal, marked as expired and without dates. The lake keeps a forgotten run's withdrawals until its named cursors have passed them.

Equal bytes are one version, and are compared by their step's checksum if they have expired when the sites reconnect. They count as two versions only in these cases:

- One version has expired, and the two sites saved different sets of fields for that step, or some of the other fields differ.
- One was saved after the other had expired, by the two sites' clocks.
- A version was hidden, and the same call did not hide the other.
- The stream has had 1,024 more expiries since.
