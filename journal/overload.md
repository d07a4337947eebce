# Refusing an overload

These rules have been replaced: see [One rule of admission](one-admission-rule.md).

[A later entry](admission-by-work-done-here.md) changes what a turn covers, and when there are fewer.

## The problem

At 500,000 requests an hour, a lake that was short of cores left 84% unanswered and refused almost none. Two rules from [flow control](flow-control.md) were the cause.
A turn lapsed after 0.5 s whatever it was waiting for, so each gateway let in 64 requests a second however slow the lake was. And 4,096 could wait, which is minutes of work.

The floor is plain. A refusal reads no body and calls nobody, so the lake should answer as many as it can, at any rate that its gateways can still read.
A basin costs as much as 4 to 30 points, so refusing basins first should answer more requests than the mix's capacity.

## Options

| Option | Verdict |
| --- | --- |
| Refuse by the event loop's lateness, as version 0.1 did | It sees only this gateway. Here the nodes, or another site, may be what is full |
| A short queue at all times | It would refuse 2,000 subscribers who each ask for a point when a step arrives |
| A limit on the time in the queue | A refusal then takes that long, and each request needs a timer |
| Let no turn lapse | A silent site would stop requests for the others until its heartbeat fails |
| **Fewer turns while most requests are slow, and a short queue once a long one has lasted** | Kept: `gateway/coordinator/admission.py` and `flow/overload.py` |

The queue's length is what the gateway answered in the last 0.25 s, so it needs no setting for the size of a lake. Only slow requests in a crowd take turns away,
so one analyst's long series change nothing. An area is refused only for points' sake, and one always runs.

## Measured

`benchmarks/overload.py`, with the lake on five cores of an AMD EPYC VM and the generator on two others. The lake has TLS and etcd, and reads are warm.
Each row is one run of 20 s. Answers a second are those of its second half, and waits are p50 and p99 in seconds.

| Offered a second | | Answered a second | A point | Its refusal | A small basin | No answer in 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | Before | 43 | 0.02, 0.12 | None | 0.09, 0.28 | 0 |
| | After | 43 | 0.02, 0.11 | None | 0.09, 0.30 | 0 |
| 139 | Before | 130 | 1.6, 3.7 | None | 14, 23 | 0 |
| | After | 125 | 0.72, 2.0 | 0.05, 0.14 | 2.7, 3.9 | 0 |
| 300 | Before | 58 | 23, 36 | None | 37, 39 | 456 of 6,114 |
| | After | **192** | 0.87, 3.8 | 0.08, 1.3 | 3.5, 6.3 | 0 |

The tails after the change are from the first second, which counts as a burst. At 300 the generator also ran late, by 1.2 s after and by 10 s before, when it held thousands of connections.

Those runs are of the first version. On fdd535b the lake answered 117 a second at 139, 179 and 157 at 300, and 152 at 500, with none left unanswered. The median refusal took under 0.1 s.
Full basins that were let in took 9 to 19 s.

## A flood of basins

With only small basins, 40 a second at a lake on two cores, 978 of 1,250 had no answer in 30 s. Each gateway still ran 48 large answers at once. Their number now shrinks with the turns, down to 9.
On another, busier machine that left 317 unanswered and refused 890, but the lake answered only 2 a second, far below what its cores allow. We did not find why then. [A later entry](bugs/402-no-recovery-from-overload.md) has the causes and their cure.

## Wrong guesses

- **We first suspected hedges.** A refused hedge earns a little budget, so by arithmetic a request that waits five seconds gets one. That follows the queue and does not cause it.
- **Refusals that took 4 s** were the generator's, which shared the lake's cores. It now reports how late it is.
- **Sizing the queue by the turns that began** let it grow each time that the limit rose. It goes by those that ended.
- **Ending an overload after a calm second** let a new burst in every few seconds, in a model at 1.5 times its capacity. Three seconds do not.
