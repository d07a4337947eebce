# The simulator

## The problem

The release's races showed only with real processes. The promise check's seed fixed the faults but not how they interleaved, so a
finding had to be explained from logs, and no rerun could show that the fix was the fix. Sealing was about to add many more such races.

## Options

| Option | For | Against |
| --- | --- | --- |
| Rewrite the servers as state machines (events in, instructions out), and drive those | Fastest, and cleanest to reason about | Tests the decisions and not the code around them. Past bugs were in that code too: an `await` between a check and a write, a missing sync |
| One asyncio loop for all servers, with pools run inline | Small | No pause or kill of one process; no thread that stops between a write and its sync; needs an asynchronous client, so a second workload |
| Real threads, passing one baton | No dependency | A killed thread cannot be abandoned cheaply, and a switch is a system call |
| **Greenlets under a simulated machine** | Any code that blocks runs unchanged: the blocking client, the workload, the fault schedule, the sweep | Must replace parts of the standard library. Stack traces of hung threads are harder to get |

Only the last was built. The reason was reuse: the first run used the promise check's workload, faults, census and judge as
they were, and so did every fault that was added to the check afterwards. The decisions of upkeep were made pure functions
as well, and have tests of their own.

Each server has its own event loop, whose selector parks a greenlet. That makes a pause or a kill one flag.

## Disks

The first idea was a file system in memory. The kernel reads by descriptor from C, and SQLite has its own I/O, so that would
have needed a second implementation of both. The files are real instead, on a tmpfs. A sync notes what the file or folder
held when the call began. A power cut compares that with what is there, and keeps or drops each sector and each name. It
needs no hook on writes, so it also judges code that is written later.

A rename is decided by inode. Decided by name, a move between folders could vanish from both, which no journalling file
system does.

## What broke determinism, or would have

| Source | Cure |
| --- | --- |
| Hashes of strings | The command starts itself again with `PYTHONHASHSEED=0` |
| Sets of tasks, futures and connections, hashed by address | They are hashed by order of first use |
| Finalizers, which close sockets when the collector runs | It runs only at fixed virtual times |
| SQLite's random salts, which change the bytes that `flip-bytes` chooses among | Its generator is seeded |
| Inode numbers and change times, by which a journal knows that it was copied | The runtime numbers them in order of first sight |
| The config's fingerprint, which covered the run's folder and changed the length of one reply | It covers only names and ports here. The test of repeats caught it, in half its runs |
| Caches warmed by an earlier seed | Each seed is a fork of one process |

## The runtime, and a wrong guess

The guess was that replacing the standard library would be enough, and a runtime object mere ceremony. Within half an hour,
new server code used `threading.get_ident` as a key, `pthread_getcpuclockid` (which crashed the process when given a
simulated thread), `flock` on a folder, and a file's inode and change time. Each broke the simulator in its own way. So
servers now get all of that from `runtime()`, and ruff refuses the direct calls. The standard library is still replaced, for
the client and for other people's code.

The runtime travels in a context variable. Passing it to each constructor would have touched every signature for no gain in
tests. One trap: a callback queued by one simulated process on another's loop carried the caller's context, and so its runtime.

## Speed

The guess was 30 CPU seconds a seed. With sealing, a seed of 200 s takes four to five minutes. An attempt to halve that
**gained a quarter**. Seed 3 at 100 s, the three taking turns of half a second on one core of a busy machine:

| Simulator | Python 3.11 | Simulated seconds a CPU second |
| --- | --- | --- |
| f0ed473 | Built with default options | 1.0 |
| 679cdb2's, on the same servers | The same | 1.18 |
| The same | Debian's, which is built with profiles. The digest is the same | 1.25 |

What changed: the event loop skips asyncio's checks and keeps timers as tuples, a thread sets one alarm and not one for each wait,
greenlets are reused, a pool's futures take no lock, garbage is collected by generation, and decoded messages and the parsed
config are remembered. These were not measured one by one.

There is no hot spot. Charged to the task or job that caused it, HTTP requests take 9% on the loops, the clients' threads 6%,
heartbeats 5%, scrubbing 5%, and no other job 3%. The judge takes 3% and the count of copies 2%.
ecCodes took 9% before its results were remembered.

The wrong guess was that the 30% that the profile gave to the machine, asyncio and `threading` could mostly be had back. The run waits for memory.
A chain of Python objects cost 25 ns a step while it fitted 1.5 MB, and 230 ns at 6 MB, with the neighbouring cores busy. Eighteen
servers' objects and code fit no cache, so the misses probably just move to whichever code is left. One seed took from 27 to 41 CPU seconds
according to what else ran. So compare only by taking turns on one core: two runs in a row once showed a gain of 25% for an allocator that has none.

| Tried and dropped | Against the same code without it |
| --- | --- |
| Python 3.14 | 1.84 against 2.12, side by side on two cores. The three changes that it needed are kept |
| mimalloc for all objects, on huge pages | 1.74 against 1.68 |
| The C library's `malloc` for all objects, on huge pages | 2.72 against 2.82 |
| Python's own arenas collapsed into huge pages | 2.96 against 2.86 |

Not tried: the machine in C, and slower heartbeats or scrubbing, which would change what is tested.

## What a seed draws

A quarter of the seeds have faults of links alone, since a fault inside a site excuses most refusals near it. Stripes merge at 96 steps, not 1,024.
Every fourth seed seals records for its first third, and so must rewrite them as cubes. The report counts the stripes that were made in each way.

Odd seeds send small fields straight to nodes, as large ones go.

| Part | Behaves as |
| --- | --- |
| Threads | One runs at a time, until it waits. Waking takes a random time, mostly 0.1 ms and now and then 20 ms. |
| Processes | A paused one runs nothing. A killed one runs no clean-up, and its connections and locks are released. |
| Network | Bytes arrive in order, with a window of 256 kB. A lost packet is sent again later. Sites are 60 ms apart. |
| Disks | Real files in memory. A sync takes time. A disk can hang, fail or fill up. |
| Snapshots | Going back to one restores each file's inode and change time too. |
| A power cut (`power-cut`, `power-cut-machine`, `power-cut-site`) | Each sector and each name that was not synced is kept or dropped at random. Peers hear nothing until they probe. |

## The faults that find each bug

| `--bug` | The bug | Found soonest with `--fault` |
| --- | --- | --- |
| `dropped_repairs` | A janitor that was cut off forgets its repairs | `empty-two-disks`, `partition`, with `--timers unsealed` |
| `overlapping_repairs` | Two repairs of one volume store a field twice | `empty-two-disks`, `one-way-partition`, likewise |
| `rollback` | An older copy of the catalog is believed | `old-machine` |
| `last_copy_deletion` | A renamed node's copies are deleted unchecked | `rename-nodes` |
| `clocks_vote_by_process` | One machine's wrong clock expires every field | `clock-jump`, with `--machines crowded` |
| `snapshots_are_believed` | A catalog that went back with a node's disk is believed | `snapshot-rollback` |
| `no_room_to_reseal` | A full site keeps its expired fields for good | `fill-site` |
| `unsynced_shards` | Copies are freed before their stripe is synced | `power-cut-site` |
| `dropped_shard_repairs` | One stripe in ten is never repaired | `empty-disk` |
| `keep_lower_attempts`, `reinstate_nothing` | A higher attempt, or a reinstatement, does not take effect | `cut-link` |
| `mend_badly` | A dry run is carried out, `free` cannot be undone, and a mixed step stays | The same |
| `swallow_backfills`, `follow_site_by_site` | Subscribers miss backfills, or hear a run that moved out of order | `cut-link` |
| `keep_the_old_run`, `keep_withdrawn_steps`, `ignore_as_of` | A restart, a withdrawal or a snapshot does not take effect | The same |
| `suggest_a_projects_keys` | Hints show a project's keys to an outsider | The same |

## Long runs

Each seed is a fork. One that raises, crashes, or spends five real minutes without virtual time moving on is reported with its stack. So is one
that is still running 20 simulated minutes after its load has ended. The others go on. A run that is told to stop prints the totals
of the seeds that have ended, which the first long runs lost.

## What it found

| Finding | Seen in | Fix |
| --- | --- | --- |
| A power cut left a volume's table without its data file, and nothing ever deleted it | 7 of the first 12 seeds | A table alone counts as a volume |
| One flipped bit in the embedded catalog's schema stopped the site for good | 1 of 12 | A damaged file is put aside and rebuilt from the nodes |
| Freeing space on a full disk raised a bare `ENOSPC` | 4 calls in 12 seeds | It is `Unavailable`, and is tried again |
| A job that repeats at once spun when it failed | By a bug of the simulator's own | A pause after a failure |
| A gateway that started on another lake's catalog had that lake's disk opened and written | 28 of 64 | A disk tells only its label until most disks or a trusted catalog vouch for it |
| A disk that hung with no read under way held uploads for 16 s | 8 of 64 | Half the deadline for writes |
| With a key at two sites and neither able to give it, the answer named only one | 2 of 64 | Both are named |
| The judge took any unreachable key for a wholly silent site, and flagged right answers | 5 of 64 | It judges by the listed keys |
| A drain never ended if it began while a stripe was being built | 1 of 96 | The stripe is looked at again |
| A restart heard late hid newer, acknowledged steps | 4 of 96 | Every superseding upload makes a restart while a site is silent |
| Subscribers lost or misordered events when a run was withdrawn twice or restarted after a move | 9 of 96 | [One transitive order](judging-simulations.md) |

## The four old bugs

Seeds of 150 s, with each fix taken out in turn.

| Bug | Faults | Seeds that showed it |
| --- | --- | --- |
| Rollback | Chosen by the seed | 6 of the 6 that finished |
| Last-copy deletion | Chosen by the seed | 2 of 8 |
| Overlapping repairs | Chosen by the seed | 2 of 16 |
| Dropped repairs | Chosen by the seed, repair at 200 MB/s | 0 of 16 |
| Dropped repairs | Four kinds, repair slowed in two seeds of three | 2 of 32 |

At full speed a repair of these small disks ends within a second, before the next fault can cut the janitor off. So a seed now
also draws the speed of repair.

Once sealing was on, neither bug of repair showed in 96 seeds: copies now last only seconds. Those two and the last-copy
deletion are therefore planted with sealing off. Then overlapping repairs showed in 9 of 16 seeds, and dropped repairs in 1 of 43.

Later runs:

| Bug | Faults | Seeds that showed it |
| --- | --- | --- |
| Rollback | `old-machine`, 100 s | 4 of 4 |
| Last-copy deletion, sealing off | `rename-nodes`, 60 s | 2 of 2 |
| Overlapping repairs, sealing off | Four kinds, 80 s | 1 of 4 |
| Copies freed before their stripe is synced | `power-cut-site`, 40 s | 3 of 3 |
| Every tenth repair of a stripe dropped | `empty-disk`, 40 s | 0 of 3: an emptied disk's stripes are queued more than once |
| Every repair of one stripe in ten dropped | The same | 3 of 3 |

All of them again at 0a6bb69. None had to be changed.

| `--bug` | `--fault` | `--seconds` | Found by seeds | Missed by | Finding |
| --- | --- | --- | --- | --- | --- |
| `dropped_repairs` | `empty-two-disks`, `partition` | 80 | 30 | 31, 51 | The status shows nothing to repair, and a field is short of copies |
| `overlapping_repairs` | `empty-two-disks`, `one-way-partition` | 100 | 31, 51 | 30 | Repair stores a field twice |
| `rollback` | `old-machine` | 30 | 1, 2 | | An acknowledged step is lost |
| `last_copy_deletion` | `rename-nodes` | 30 | 1, 2 | | The last copy of a live field is gone |
| `unsynced_shards` | `power-cut-site` | 40 | 1 | | The same |
| `dropped_shard_repairs` | `empty-disk` | 40 | 1 | | A site does not recover: copies stay missing |

The seeds for the two bugs of repair were picked: they draw the slowest repair and the shortest rest between faults, as one in six does.
Both bugs need a second fault within the few seconds that a repair lasts. With sealing off and the fix left in, seed 30 of the
first and seed 51 of the second break nothing. On slightly earlier commits, overlapping repairs went unseen in seven seeds with other faults
(`pause`, `partition`, and the four kinds above), and slowing repair to 40 kB/s did not help in two more.

## The longest run so far, and what is open

Commit e1ac473, seeds of 200 s, on 17 eight-core VMs for 13 minutes. 375 seeds finished, and those still running at the end were
stopped, so their faults were not totalled. Other seeds of that length have about 50 each. Finished batches ran at 1.0 to 1.5
simulated seconds a CPU second with all cores busy. One seed alone on a quiet machine ran at 4.8 before sealing. The aim of
2,000 seeds with none broken is not met: nine broke a rule.

| Seeds | Finding | Reading |
| --- | --- | --- |
| 142, 195, 360, 521, 530 | A subscriber hears a simulation's changes out of order, twice, or from the wrong site | [Three causes](following.md#while-a-site-is-silent), since fixed |
| 173, 622, 631 | An expired step is back, or a step is saved twice | Probably a retry that arrives after its step expired, which is now saved and announced again. In 622 the values were right for the key asked, and the sequence was one too high |
| 567 | After `old-disk`, the status showed nothing to repair while a 2+2 stripe could bear only one more loss | [Since fixed](repair.md#two-wrong-reports). Nothing was lost. Seeds 567 and 622 gave the same findings on a second machine |

## Real power loss

The simulator's disks are a model, so commit 2764be2 also ran on VMs whose unsynced writes were really dropped. Each of two sites
had five nodes, two gateways and the embedded catalog on one machine, with TLS and sealing, so every cut took a whole site.
11 cuts in 230 s, 13,555 calls, 1,743 steps and about 400 stripes sealed. No value was wrong and no step lost. The judge's only finding was
its own: it waited for three rival steps that had rightly been refused. No census of the disks was taken.

## Two hung disks at two sites

Seed 1013 of 513f95f had an upload that took 15.3 s, against a bound of 15. Its own site's hung disk cost 7.3 s. It then asked a
second site who owned its simulation and what it held of it, and waited 4 s for each, because that site's commits were
stuck behind a hung disk too. Two changes came of it. A log entry that lags on one node goes to a stand-in, so a hung disk holds up a site's
commits for 0.25 s and not 8. And a site that has just timed out is not asked again by the same upload.

## 577 seeds of fe4e499

19 broke a rule, of which these were the lake's faults.

| Seeds | Finding | Cause | Fix |
| --- | --- | --- | --- |
| Ten | A sound step was refused for good | The guard against a replaced job came back to life when the new run's own steps were withdrawn | It ends once the new run has come that far at the site |
| 2841 | Steps 110 and 111 came after 112 | A site that held steps 106, 109 and 112 took three days for the run's spacing, and vouched for 112 | The subscriber's own spacing decides, if it has one |
| 2749 | A withdrawn step came after its replacement | Variables' hashes were cached by their numbers, for the whole process. Only a rescue changes those in a real gateway | One cache a catalog |
| 2384 | A node with flipped bits was refused for good, as of another history | A damaged write-ahead log brought back old pages. Every row passed its checksum, but the latest era was gone | A journal that reaches less far than it did is damaged |

A print that reads the clock changes a seed's history, since each reading moves virtual time on.

## 2,338 seeds of version 0.2

Seeds of 200 s, on 38 eight-core VMs for 44 minutes: 144,366 faults and 14.3 million calls, at 0.8 simulated seconds a CPU second.
The code was changed twice on the way, as findings were fixed. Seeds that had not ended by then are not counted.

| Commit | Seeds | Broke a rule |
| --- | --- | --- |
| 58a00e8 | 1,185 | 7 |
| abf02d4 | 475 | 3 |
| c5362cd | 678 | 4 |

The aim of none is missed. Eight are fixed, and each fix has a test that fails without it.

| Seeds | Finding | Cause |
| --- | --- | --- |
| 21560 | **Acknowledged steps were lost** when a machine was rolled back and the only other node that had them started late | Flipped bits had made its node start a new journal, which lacked the stamp by which a copy is known. So the old catalog was believed |
| 13526 | A superseded step was delivered, though the restart's site answered | A site told only of the restarts of streams that reached into the request's times |
| 12208, 13140 | A superseded step was called expired | Two hidings with the same reason overwrote each other. With two withdrawals, one went unlisted, with no fault at all |
| 10467, 12911, 13723 | A new subscriber began in the middle of a run | A step that was saved later vouched for the site's first one |
| 12522 | Three stripes stayed a shard short | While a new disk was enrolled, the old one counted as staying for less than one look of the janitor |

Only 12208 and 12522 were confirmed by running the seed with prints. The others were read from the report and the code.
The fix of 21560 came after the long run, and [the full seed confirms it](believing-a-catalog.md#journals-that-passed-for-originals).

Six were left open, of which none gave a wrong value or lost a field. Seeds 10994, 10679 and 10095 have [since been explained and fixed](stalls.md).

So have the other three, and each passes on c5362cd with its fix.

| Seeds | Finding | Cause |
| --- | --- | --- |
| 20361, 22102 | The lake removed a shard that a live field needed | The [shards of a failed sealing, and of a dropped stripe](deletion-rule.md#shards-that-the-catalog-has-no-use-for), went without a look at the fields in them |
| 24428 | Two receipts stated an expiry 1.4 s earlier than asked | A gateway was paused with heartbeats under way, and took the clocks in their replies for fresh. A reading now moves a node's clock only if the round trip cannot explain it |

A patched seed that passes proves nothing unless its history is the same up to the finding. Our first reruns of 20361 and 22102 passed
because they had parted from it earlier, and never met the case. So switch a fix on by virtual time, just before the finding, and compare the prints.

After these fixes, 86 new seeds of 90 or 120 s had 2,076 faults, mostly of the kinds that had exposed them, and broke no rule.
That is weak evidence, since the old code broke a rule in about one longer seed of 170.

## 2,919 more seeds

Seeds of 200 s on eight-core VMs, at 1.07 simulated seconds a CPU second. Seeds that had not ended by a fixed time are not counted.

| Commit | Seeds | Faults | Calls | Broke a rule |
| --- | --- | --- | --- | --- |
| c7f81cf | 666 | not summed | | 1, [since fixed](stalls.md) |
| 2d04e9b | 2,026 | 124,345 | 12.3 million | 5 |
| 7e967f3 | 227 | 13,973 | 1.4 million | 1 |

The aim of none is missed again. None of the seven gave a wrong value or lost a field, but the repair of one uncovered a loss.

| Seed | Finding | Cause | Now |
| --- | --- | --- | --- |
| 52407 | A node failed every heartbeat for good | A flipped bit made its journal's stamp a number, and the day's new code split it as text | Fixed. The seed was not run again |
| 53222 | A good token was called expired | A gateway had started 20 ms before, 30 hours ahead, and had heard no other clock | It answers 503 until most clocks are heard. The seed was not run again |
| 51328 | A site took no changes for good, and logged nothing. So it also missed a revocation | Its SQLite writer had read a damaged page, and its readers still held the sound one. See below | Fixed |
| 52007, 53938 | A site refused every call, and named `cubelake rescue` | Its embedded catalog was damaged, and two of its four disks were emptied 10 s later | [Since explained and fixed](scrubbing-the-catalog.md) |
| 63700 | A read was refused during a hung disk | Two more of the site's four disks had been emptied a second before the hang, so the refusal is right. The rule excuses only resends there | The rule is unchanged |

### A rebuild that overlapped a commit

For 51328 we guessed the cause from the code, and a test of eight lines showed that it could happen: SQLite's connections keep their
pages until someone writes, and no one could. A refused write now makes them all read again. We then ran the seed with the fix switched
on after the damage. The stall was gone, and **an acknowledged part of a step was lost** instead.

Prints of every append, commit and restore showed why. One gateway had refuted the store, and asked the nodes for their log. The store still
worked for the other, which committed entry 1752 and acknowledged it. The first then replaced the store with what it had recovered, up to 1751.
A restore compared only the generation, which a commit does not change. The first release has the same code. A flipped bit in an
entry that one gateway has applied and a restarted one has yet to read should be enough, though no seed had met it.

| Option | Verdict |
| --- | --- |
| Restore only if the last committed entry is the one seen before the nodes were asked | Chosen. One comparison in each store. While others commit faster than it can rebuild, that gateway stays out of service |
| Empty the store first, and then ask the nodes | No starving, but a paused rebuilder could take the empty store for the one that it saw long ago |
| Put the file aside, as for other damage | Only the embedded store can |

An independent review then found a hole: if damage has raised the last committed number, a commit does not change it. Such a store now refuses commits.
The review also reproduced the starving (282 rebuilds in a row), and noted that with etcd each overtaken attempt may leave its upload behind until
one succeeds. Both were [fixed later](scrubbing-the-catalog.md#a-rebuild-that-starved). With pages read again and the comparison, seed 51328 passes.

`test_replica.py` loses the entry without the fix. The lesson is to run a seed again with its fix, and to read all of the new report.

### Damage that waits for the worst moment

We first took 52007 for a coincidence, as the catalog failed in the very second in which the disks were emptied. The second seed had the same timing.
Probably losing a node brings on a checkpoint, which is the first thing to touch pages that every connection had long held in memory.
The [manual](../docs/catalog.md#rescuing-a-catalog) asks for a rescue when the catalog and two nodes are lost, and the simulated operator
does not run one here. But a scrub of the embedded catalog would find such damage while the nodes can still replace it. It has [since been built](scrubbing-the-catalog.md).
