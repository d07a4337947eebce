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

## What it costs

- While points alone exceed the capacity, no large answer is admitted. The old rules always ran one.
- A gateway no longer stops calling a site that refuses. The other sites plan, and may read, for requests that it then refuses.
- A burst and an overload look alike for 0.75 s. Those let in meanwhile wait longest: up to 3.5 s at ten times the capacity.
