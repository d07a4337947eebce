# Judging whole simulations

## The problem

The promise check knew a stream as a plan: step n is day n, at one site, with one set of bytes. Backfills, moves,
restarts and withdrawals break all three, so promises 3 and 4 were not judged for what users call a simulation.

## Options

| Option | Verdict |
| --- | --- |
| Teach the old judge versions and sites | Not built. Nearly every rule leans on sequence = day, and the changes would have loosened them |
| Several writers a run, and a search for an order that explains the record | Not built. The lake promises no order between sites, so most records would have one |
| One writer a run, each change sent until acknowledged, with a judge of its own | Kept. The changes are then in one known order, and each version has a time in which it must stand |

The cost is that a replaced job which goes on writing is not in the workload. These runs have an `expver` of their
own, so the older readers never meet them.

## What it found

All in the simulator, with only cut links, or with pauses too. Two of the first six seeds of 60 s lost events.

| Fault | Cause | Fix |
| --- | --- | --- |
| After a restart of a run that had moved, live steps were never announced, even with all healed | The pairwise choice of the next log was not transitive. With three logs the new step came before the old one's withdrawal, and both were then dropped as copies | Each rule narrows the candidates for the next |
| The same with two restarts around a cut | A withdrawal was ranked by the latest restart that its site knew | By the first that replaces its step, or any step withdrawn just after it |
| A restart was told before another site's withdrawals | That site had issued a later restart, and so passed for up to date | Each site lists all that it has applied |
| A day withdrawn twice lost a step and a withdrawal | Pending withdrawals were a set | They are counted |
| A late subscriber heard day 103 before 100 | A backfill saved behind a cut made the comparison circular again | The oldest change decides, and only plain steps go by their own order |
| Acknowledged steps were hidden, when a run moved back during a cut | The site's old restart was taken to cover its new steps, so another site's restart, heard late, replaced them | Each `supersede` issues a restart while a site is silent |
| A subscriber leapt from day 103 to 107 while the site with 104 to 106 was silent | Two backfills, four days apart, passed for the run's spacing | Only the narrowest spacing counts |
| A client called its own sound site unreachable | A withdrawal, rightly refused for a silent site, marked the client's gateways as suspect. Its reads then went beyond the cut | Such routes keep their suspects apart |

The author of the check also wrote these fixes, but for the one about moving back, so they have had no second reader.

## Still open

Two restarts during one cut once lost a step, and such runs were not followed. [They are now](following.md#restarts-that-cross).

A site keeps the times of its last 32 changes of a run. Older ones are merged by their steps' times, which the workload's
runs are too short to try.

## What it excuses

All follow from letting a site work while it is cut off. Someone who had not written them went through each.

| Excuse | Verdict |
| --- | --- |
| A site that has not heard of a restart serves the old run, and calls a spelled-out request complete. Only if a fault may have parted the two sites | Legitimate. That site cannot tell this from a lake in which nothing happened, so the only cure is to refuse every request during any cut |
| The same, with later steps from a third site or from itself | It is a mixture, and takes a job that changes site twice within one cut. The lake now [marks it](simulations.md#reading-behind-a-cut). The judge still has the excuse |
| A replacing step comes as a backfill, if a later one overtook it behind a cut | Legitimate if the later one was heard near a fault: no gap showed, and waiting would stop every run that moves off a dead site. It was also allowed if that one was only saved near a fault. That is removed |
| A silent site's step is never told, nor its withdrawal | Legitimate: it could never have been read. It needed a later event of the same day. Now it is also enough that a later change than the one that hid it was heard near a fault |
| An `as_of` answer differs, or a step is left out, beside `unreachable` | Legitimate: it is marked |
| A conflict is tried again | Legitimate. It is a finding if no fault is near |
| After a restart, the workload passes `supersede` whenever it moves | Legitimate, and documented. Otherwise a site that missed the restart must take it for the old job |

## Planted bugs

`checks/promises/bugs.py` has six. Each was found by the simulator (seed 1, 40 s, `--fault cut-link`) and by 15 s of the real
check on two sites. A wrong guess: that live subscribers would show a wrong merge. They mostly hear one log at a
time, and `follow_site_by_site` passed on real processes until a subscriber was added that always starts late.

With two gateways the planted stale read was named about 10 times a run, and once not at all, perhaps because the new
clients keep their views fresh. With four it is named about 30 times.

## On real processes

Three sites, all faults, two runs side by side on a shared 32-vCPU machine.

| Commit | Seed | Cluster | Seconds | Faults | Calls | Changes | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0a12465 | 31 | etcd, TLS, isolated | 100 | 26 | 10,810 | 310 | Passed |
| 0a12465 | 32 | Embedded | 100 | 30 | 11,390 | 272 | Passed |
| e1ac473 | 41 | etcd, TLS, isolated | 200 | 47 | 15,293 | 347 | Passed |
| e1ac473 | 42 | Embedded | 200 | 61 | 16,150 | 346 | Passed |
| c69417a | 51 | etcd, TLS, isolated | 200 | 49 | 16,889 | 458 | Passed |
| c69417a | 52 | Embedded | 200 | 63 | 22,878 | 578 | Passed |

## Others' changes to the check, reviewed

| Change | Finding |
| --- | --- |
| Only kept streams are replayed and contradicted | Right, since new bytes for expired keys are now saved. But no replay lengthens an expiry any more, and that new rule is not exercised. Left, and listed as not judged |
| A stream with a step saved twice | Its subscribers were not judged at all. They are again held to no repeat and no skip |
| A refusal is excused by a rival | Also by one long expired, and nothing required the refusal. Both mended |
| Added variables go under their own name | That left side streams untried. The new writers add variables under the run's name. That such a step expires as one is not judged |
| The census of shards | Sound: a message counts only by the digest of what was sent. It decodes with the lake's own code. Four times the live bytes is now a loose bound on space |
| `repeat_an_event` | The same bug in the new place, for sequences only |
| `absent` beside `unreachable` | Sound. It needs one site, a fault inside it, and exactly the keys sent there, and each absent key is still held to the record |

Four right answers were false alarms: an extension that meets expired steps, a server-sent notice without an id, a rival's
refused step that was then awaited, and a lone reachable day that is not called whole. In the simulator a restart takes no time, so sites were down for most of
some runs and under half of the listings could be served. They now rest 3 s between faults, not 1. The bound is unchanged.
