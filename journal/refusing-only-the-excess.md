# Refusing only the excess

These rules have been replaced: see [One rule of admission](one-admission-rule.md).

**The aims were 90% of the best goodput at five times capacity, and at most 1 s for the points that are taken. We reach about 85%, with a median of 0.5 s and a p99 of 2 to 3 s, so both are missed.**

## The problem

A site whose nodes were [behind](bugs/402-no-recovery-from-overload.md) refused everything until they had caught up, and then took everything. [Those that it took](the-whole-load.md#power-loss-at-300-disks) waited 4 s.
Each gateway's own queue does not help, since its least length is meant for two gateways, and 13 of them hold seconds of work.

## The options

[A model](refusing-only-the-excess/model.py) has three sites of 13 gateways, which can each do 150 requests a second. Every request needs all three, and no work is cancelled. These are shares of that capacity.

| Each gateway | At 1.2 times the capacity | At twice | At five times |
| --- | --- | --- | --- |
| Limits its requests under way | 71% | 25% | 4% |
| Refuses a share, at random | 70% | 25% | 4% |
| **Refuses a share, by a lot that is the same at every site** | 81% | 73% | 71% |

Sites that choose alone mostly work for requests that another refuses. The lot is a hash of the request's id, so no message changed. With two gateways the last figure is 86%, and with 13 and a capacity of 40 it is 49%.

A gateway lets in as many as end, and corrects that towards 0.3 s of work under way. It counts that work, since its age tells too late. Large answers get twice the share of refusals.
The rule begins when the old one did, and lasts while it refuses some and 12 analysts are waiting. A backlog of large answers alone still refuses all of those.

## Measured

`python -m benchmarks.busy_nodes LAKE 80 500 --seconds 14`, with one site of 12 gateways, three times in turn on a quiet machine of 32 vCPUs. Both rates are beyond its capacity, and at 500 the generator ran up to 2.3 s late.
"After" also has [two changes to threads](a-loop-that-never-waits.md#then-the-gil), which were not timed apart.

| Offered a second | | Answered a second | Points' p50 | Their p99 |
| --- | --- | --- | --- | --- |
| 80 | Before | 49, 38, 54 | 1.0, 1.7, 1.0 | 4.1, 3.3, 3.6 |
| | After | 53, 73, 64 | 0.35, 0.23, 0.32 | 1.9, 2.0, 2.7 |
| 500 | Before | 27, 27, 25 | 5.3, 5.3, 5.2 | 8.4, 8.6, 8.9 |
| | After | 46, 60, 55 | 0.55, 0.45, 0.54 | 2.8, 2.3, 2.2 |

## What is left

- An overload's first two seconds are still let in as a burst. On [separate machines](the-whole-load.md#the-second-question-again), those requests waited up to 20 s.
- One slow machine's late reads counted for the whole site, and rebuilds added to an overload. [A later rule](one-slow-machine.md) mends both.
