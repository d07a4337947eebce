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

The merge takes the first unread change of each log. An older restart goes first, then a withdrawal
before what replaces it, then steps by their own time. Only a backfill or a withdrawal is placed by clocks,
from the last 32 commits' times. The kind of an event is worked out against what this subscriber was told,
which each site sends as packed moments only if there are several logs. That also drops mirrored steps.

Sites are not read at one instant. Step 5 can be saved at the site that was just read, and step 6 at the
one about to be. So a change is told only once a second round has followed the one that first showed it.
A step that follows on at the run's spacing needs no second round, and that is nearly every step.

## While a site is silent

Holding everything keeps the order, but one site's outage would stop every subscriber in the lake. Going by
the last summary fails when a run begins and moves behind the same cut. The rule kept is about room: if the
step comes one spacing after the last, nothing fits between, and it is told. Otherwise it waits. A first
step has nothing before it, so it needs the silent site to have been heard, without the run, after the run
began. Naming a `site` gives the release's behaviour, where unrelated sites never matter.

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
