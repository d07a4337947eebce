# A site without flash

## The problem

[The flash tier](flash-tier.md) left open whether a site without one recovers from late seals. `benchmarks.timed_disks --late 110 --recover` lets the seals go just as 60,000 requests an hour begin.
It did not recover. Over 90 s, 97% of the points were missed, and 75 seals failed.

A point then needs about 850 seeks on the six to nine disks of the followed lanes, so those can serve under one a second. The rest is rightly refused. What was wrong is that this state never ended.

## The trace

Each node printed its queues and its followed volumes every 5 s, and its threads' stacks when it took its disk for hung. There were six loops.

| Found | Change |
| --- | --- |
| Every stripe has a shard on some crowded disk, where 26 seals shared upkeep's eighth. Their calls timed out after 20 s, and each job began again | A job waits for a disk while its node answers. Seals write about three shards at a time to a hard disk, and so do merges |
| A followed seal went first only on its builder's disk. Elsewhere its shards waited with all the others, even for a thread | Its calls say that it is followed, and other seals have threads of their own. A job also becomes such a seal while it runs |
| One late read closed the connection that seals were using | Shards have their own |
| Threads that waited for the lock of aprons used no processor, so the watchdog called the disk hung | They wait on the event loop |
| A field was loaded into memory after 38 requests, as upkeep. But refused requests do not count, and upkeep hardly ran | Loading goes with the followed seals, and on an overloaded disk four requests will do |
| The followed volumes were sealed within 35 s. But old requests kept their copies for 100 s more, and with them the memory that the new volumes needed | The janitor has nodes give up a sealed volume after 2 s. And a copy that is gone round no longer changes which of the others serves a field |

Ingest had an eighth too, so each 4 MB of a step waited for 28 seeks. It now shares the followed seals' part.
On [a model disk](../tests/scheduling/spindles.py) with 40 analysts, one such stream gets 35%, where a seal got 27% and ingest 12%. The gain for seals comes from counting the reads that are already under way as having gone ahead.
With a half each, ingest and seals together left analysts nothing, so they are one class.

## What each change gained

These are single runs on a busy machine, of 90 or 120 s. Each row adds to the one above.

| | Points answered | Left unanswered at the end | Failed seals |
| --- | --- | --- | --- |
| Before | 3% | 95 | 75 |
| Patient calls, followed shards first, and ingest's share | 3% | 126 | At least 10 |
| Few jobs at a time, the aprons' lock, and loading first | 6% | 74 | 11 |
| Sealed volumes leave memory, steady copies, and connections for shards | 46% | 0 | 5 |

The last two rows began with four shallow stripes in each series, and not 22. The seals that still fail have lost their drafts, which the rig's `abandon_after` of 30 s discards.

## With little memory, it still did not recover

The last row did not hold. With 22 shallow stripes, second copies and a [stricter line for overloaded machines](one-admission-rule.md), three runs of 120 s each answered only 2 to 3% of the points, with no upward trend.
Few were left unanswered, ingest rose from 102 to 134 to 140 MB/s, a step took 1.2 s and not 2.9, and each byte was written 4.4 to 4.6 times and not 6.5. The busiest disk stayed at 95 to 97%.

With 14 GiB a machine, and before that line, one run on an idle machine refused 168, 210, 228, 32, 0 and 0 requests in its spans of 15 s. Two more ran into the script's time limit.

## Three more loops

Each disk then printed every 5 s how much work of each kind it had done, and for each followed volume how many fields were asked of it, and held.

| Found | Change |
| --- | --- |
| All followed volumes were sealed after 50 s. But 25 to 35 old requests went on seeking to their copies for 40 s more, so the disks looked as crowded as ever | A read that still waits when its volume is sealed asks the stripe too |
| A read that was hedged or given up went on seeking to its last field | A cut takes eight fields at a time, and ends once its caller has left. It also finds fields that have been loaded meanwhile |
| All three copies were crowded, so each was gone round in turn. Each then needed all 64 fields of a volume, and not its own 22, and memory held 43 | A copy is gone round only while the other two are not slow. And a step that requests pass over loses a quarter of its worth each time |

These are single runs with 2 GiB, and each row adds to the one above. Only the last had cores to itself.

| | Shallow stripes | Requests refused | It recovered after |
| --- | --- | --- | --- |
| Before | 22 | 87%, of 120 s | Never |
| Cuts that end, and a look for seals until a read is first hedged | 22 | 81%, of 120 s | Never |
| That look for as long as the read lasts | 8 | 52%, of 150 s | 80 s, but its writer had stopped after a stall of the machine, so this shows little |
| Steps keep to their copies | 2 | 30%, of 135 s | 45 s |

Until the seals are done, nearly everything is still refused. Each request then needs about 850 seeks on a few disks, so that is the excess.

**The last row did not hold, just as before.** With 22 shallow stripes, on an idle machine, one run of three recovered after 90 s, and two refused 94 and 97% for all their 105 s.
A step's p99 was 10 to 16 s there, where it had been 1 to 3, and ingest was 72 to 105 MB/s. Those runs also had later changes to placement, admission and the nodes' threads.

One more trace showed why the stripes matter. All followed volumes were sealed after 45 s, yet four disks kept about 30 reads waiting, which is all their threads.
A waiting read had asked the stripe as well, and was to be cancelled once that answered. But with 22 shallow stripes, the new read needed the crowded disks too, and so waited for a thread behind the old ones. Now the old read is cancelled first.
**That did not cure it either.** One run after it, on a busy machine, refused 94% for all its 105 s. A step's p99 was back to 2.2 s, and ingest to 132 MB/s.

In that trace, each copy is asked for all 64 fields of a volume, and its counts for its own steps decay to about 1. So memory loads as much as it displaces, 5 GB a disk, and the closed volume's seal takes 55 s.
We suspect the hedges between copies, which spread as soon as one copy looks slow. The next thing to try is not to hedge an open step on hard disks unless its node is silent. `PASSED_OVER` could then go.

With two slow machines among a volume's three, a running series on hard disks now waits for them.

## Wrong guesses

- Twice we took one good run with few shallow stripes for the cure. Few stripes only make the trial quicker to set up.
- We suspected that too few requests were let in for nodes to learn a new volume. They learnt it within seconds, and then lacked the room.
- We first looked for seals in the loop that decides on a hedge. That loop ends with its first hedge, and in an overload every read has had one.
- We expected the seals' share of the disk to be the whole cause. The second row shows that it changed nothing by itself.
- We twice planned to keep open fields' indexes in memory, or to read a field's rounds in one turn. Either would only undo the rig's emptying of the page cache, so neither was built.
