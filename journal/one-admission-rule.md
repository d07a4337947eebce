# One rule of admission

This replaces [the gate](admission-by-work-done-here.md), [the door](overload.md) and [the ration](refusing-only-the-excess.md). [Going round slow disks](going-round-by-waits.md) was replaced with them.

## The problem

Twelve rules with 36 constants decided what to refuse, and one of them existed to undo what two others counted. They judged a site as a whole, so one starved machine had a quarter of all requests refused.
At twice its capacity, a site of 14 machines answered 32 to 46% of what it could, and 2 s after the overload it still refused 26 to 36%.

## Options

The first two were prototypes on real processes.

| Option | Result |
| --- | --- |
| Refuse by the measured wait | It kept 20 to 44% of the capacity in an overload. A wait tells of a queue too late. |
| A gateway admits 16 requests, and as many as ended in 0.8 s | It kept 80 to 93%. But one slow machine fills that room for everybody. |
| **The same for each machine, and for the gateway's own work** | Kept. A request is refused only for a machine that its route needs. |

The route is worked out for admission only while some machine is full, so a healthy site pays nothing for it. [The limits](../docs/limits.md#when-the-lake-is-overloaded) have the constants.

## What the model changed

`tests/gateway/paper_machines.py` puts the real rules before machines that are one queue each.

- **Sites must agree.** Three sites, each at three times its capacity, together answered 16 to 24% of it, though they drew the same lots. A queue's fill swung between 1.3 and 2.0 several times a second, and the share refused followed it steeply. The share admitted is now one over the square of the fill, and the rate served is a fading mean. They answer over 80%.
- **A gateway's turn cannot simply lapse.** That let 64 requests a second into a gateway that could do 20, and waits reached 137 s. A request now counts for its gateway until it reaches the machines, whose queues then count it.
- **Gateways must agree too.** The first to see an overload kept the queue just short enough for the others to see none. It refused points while they admitted basins. Large answers are now refused from a fill at which no gateway refuses many points.
- **Analysts are counted, and not requests.** So a greedy one can never fill a queue, and only meets their own limit.

## What each rule gains

These are single runs of `tests/simulation/storm_scenes.py`, which repeat exactly. Its 13 machines can answer 170 points a second, and a rebuilt read costs 13 plain ones. Faults strike the busiest machine for 8 s, at 40%.
A rule was switched off by setting its threshold out of reach. Each cell has the share refused and the p99 in seconds. Those of an overload are from 2 s after it.

| | 10 times slower | Paused | Dead | Twice the capacity |
| --- | --- | --- | --- | --- |
| Neither rule | 0, 22 | 0, 9.8 | 0, 0.25 | 0, 4.9 |
| Only admission | 26%, 6.5 | 22%, 10 | 0, 0.25 | 0, 0.13 |
| Only going round | 0, 0.90 | 0, 0.63 | 0, 0.28 | 0, 4.8 |
| **Both** | 0, 0.90 | 0, 0.63 | 0, 0.28 | 0, 0.15 |
| Both, with gateways' hedges as they were | 0, 0.94 | 0, 1.2 | 0, 1.1 | 0, 0.15 |

With both, the overload's goodput was 124% of that capacity, which is set by the busiest machine. The old rules fail all five scenes: they refused 9, 5 and 14% in those faults, and 23% of a healthy site's points at 70%.
They also ran with the older reads, which ask a neighbour more often, so not all of that is the rules'. Each fault still more than doubles the healthy p99 of 0.13 s.

At 75%, a lost machine's rebuilds do not fit. They were first counted at their stand-ins, so every machine filled, and cheap reads were refused with them.

| At 75%, a rebuild counts for | 10 times slower | Paused | Dead |
| --- | --- | --- | --- |
| Its stand-in | 9%, 3.3 | 5%, 2.5 | 6%, 2.4 |
| **The machine that it stands in for** | 12%, 2.1 | 8%, 1.8 | 8%, 1.5 |

The second refuses more, but only requests that need that machine, and it halves the median wait.

## On real processes, every target is missed

`benchmarks/storm.py` ran seeds 1 to 3 on 32 vCPUs, with two lakes side by side. Commits 8d14093c and 190db93b took turns. The second also has one call for each machine, and each got the share that its own probe found.
Runs took 12 s at 70%, and 9 s at 40%. No answer was wrong. The host took CPU from two of the six rounds, and one overload ran out of time.

| Unanswered, % | 8d14093c | 190db93b | Points' p99 in s, before | After |
| --- | --- | --- | --- | --- |
| Healthy, at 70% | 16, 5, 30 | 0.4, 8.5, 2.6 | 2.5, 1.8, 3.5 | 1.5, 2.1, 2.1 |
| A greedy analyst, at 70% | 51, 24, 45 | 3.6, 6.3, 7.6 | 4.0, 3.0, 2.9 | 1.9, 1.8, 2.1 |
| From 2 s after an overload | 18, 6, 54 | 6, none, 20 | 0.8, 0.8, 2.3 | 1.7, none, 2.6 |
| *Goodput in it, % of capacity* | 44, 43, 34 | 67, none, 39 | | |
| Healthy, at 40% | 0, 0, 0 | 0, 0, 0 | 0.12, 0.41, 0.21 | 0.21, 0.28, 0.30 |
| One slow, at 40% | 0, 0, 7.6 | 1.7, 0, 5.1 | 0.5, 0.2, 1.9 | 1.9, 1.1, 1.9 |
| One paused, at 40% | 5.3, 0, 2.7 | 6.3, 1.8, 3.2 | 1.6, 0.9, 1.8 | 2.4, 1.4, 1.7 |
| One dead, at 40% | 0, 0, 0 | **14.5, 0, 3.2** | 1.0, 0.6, 0.8 | **2.6, 1.1, 1.6** |

At 70% far fewer are refused. **At 40% with a fault, the new commit is worse.** Its probe gave it 4 to 27% less CPU there, and a dead machine took its nodes from 34% busy to 78 to 87%.

Neither miss is traced. We suspect that a rebuild now costs over 20 plain reads, since only plain reads became cheaper, while the budget counts it as ten.
The healthy site's nodes were 73 to 75% busy on average at 70%, where their 34% at 40% would give 60. So it probably still goes round its busiest machine, on a budget that is too large.
Next: count the rebuilds in such a run, make a rebuild one call to each machine, and charge the budget its measured cost.

## Some large answers, shorter waits, and answers that already run

Three checks had become [weaker](checks-under-format-7.md) with this rule, and making them strict again changed it. The figures are from `tests/gateway/paper_machines.py`.

- **A tenth of large answers are refused only as points are.** So an analyst of basins gets something in any overload. At five times the capacity, that takes about a tenth of it from points.
- **Once a queue refuses, its room is only what it serves in 0.6 of its patience.** A site that does 20 points a second, behind a long link and at five times that load, kept them waiting 2.5 s with two gateways. With one, as in the deleted test, it was 0.91 s with the whole patience and is now 0.66, where that test allowed 0.7.
  Using the smaller room only while points are refused had 13% of them refused in place of areas, since gateways then disagreed.
- **Refusals follow mostly the mean of the fill.** The smaller room alone took three full sites from 82% of their capacity to 80%. With the mean weighing a half they answer 86%, and at 0.75 to 0.85 they answer 90%. The mean alone gave 85 to 89%, and longer waits.
- **A batch keeps its turn for longer while small reads wait.** A turn lapses when its batch seems to wait for a disk, so a busy site ran ever more batches at once. In the simulator, forty maps that were under way had 40% of a crowd's points refused. Now none is.

## What it costs

- While points alone exceed the capacity, few large answers are admitted. The old rules always ran one.
- A gateway no longer stops calling a site that refuses. The other sites plan, and may read, for requests that it then refuses.
- A burst and an overload look alike for 0.75 s. Those let in meanwhile wait longest: up to 3.5 s at ten times the capacity.
