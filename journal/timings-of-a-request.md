# What timings cost, and a point's other Python calls

## The problem

Showing [where the time goes](where-the-time-goes.md) took a tracer that was patched into the servers, whose own cost nobody knew, and which a redesign would break. A user with a slow request had nothing to show an operator.

## The design

Each process measures only lengths of time on its own clock, and sends them back with its reply. A link's time is what the caller waited, less what the callee says that it spent. So no clocks need agree, and nothing has to be collected afterwards.
The price is that `link` and `sending` include the event loops at both ends, and that a refusal has only the entry's phases.

A redesign of the reads needs to keep two things: a node's reply has `Spent`, and the gateway passes each answered call to `note_call`. Both came through the change to one call for each machine.

## The cost

The aim was under 3% of a point. Two builds cannot be told apart that finely, so one lake's gateways switched their timings on and off every five points, in random order, with every answer checked.
It had three sites of two gateways and one node of eight disks, with TLS and etcd, at a load of about 100 on 32 cores. A point took the lake 28 to 29 ms of CPU.

| | Pairs | The gateways' further ms, with two standard errors | Of a point |
| --- | --- | --- | --- |
| Each site sums up its calls to nodes | 479 | 1.0 ± 0.6 | 3.4% |
| The calls travel as they were noted, and whoever reads the timings sums them up | 640 | -0.2 ± 0.6 | **Under 1.4%** |

The switch left the nodes' few additions and some empty calls in place, so the true cost is a little higher. Timings make 51 of a point's Python calls in the gateways, which is 1.3%. They take the client 0.03 ms.

## A point's Python calls

`python -m benchmarks.python_calls` counts those on the gateways' event loops, on the same lake.

| Each row adds to the last | Calls |
| --- | --- |
| The new overload rules, timings and [early reads](reading-during-the-round.md) (71c5cbf8) | 6,004 |
| One call for each machine, and the other changes up to 4c8742c6 | 4,365, 4,501 |
| A token is checked twice and not three times; fewer properties, label look-ups and empty loops (9b165b6d) | 4,123, 4,011 |

The last row's gain in CPU was not measured, and is probably less than its 8% of the calls, since these were short ones.

**What is left is flat.** No function makes over 70 calls, apart from the constructors of tuples and dataclasses. With what they call, clipping the selection to the dates at three sites makes about 460, routing and sending to nodes 570, the proof that the answer is whole 290, finding the cell 160, parsing 150 and the rounds 150.
Each is needed anew for every request, so no cache removes it. Halving the rest would take a plan that is clipped and routed in the kernel.
