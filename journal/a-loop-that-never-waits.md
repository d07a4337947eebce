# A loop that never waits

**This removed one cause of [the collapse on 39 machines](the-whole-load.md#power-loss-at-300-disks), but [they still miss their rate](the-whole-load.md#the-second-question-again). A node was then bound by its GIL, at about one core.** [Reads without the GIL](reads-without-the-gil.md) have replaced it.

## The problem

A node's event loop [waited for a quick disk](cold-calls.md#the-event-loop-waits-for-a-quick-disk) for up to 5 ms, and for half of its time. Once a node had several disks, each had its own half, and rested while the loop waited for the others.
So eight disks of a few milliseconds took all of it, and a point waited for them in turn. The kernel's 16 rooms for direct reads had also become the machine's.

`python -m benchmarks.busy_nodes` shows it on one site of four nodes with eight disks, whose reads are delayed by 1 to 4 ms. It does not decode the answers.

## The options

| Option | Verdict |
| --- | --- |
| One half for the whole node | Not built. The disks would still be waited for in turn |
| One thread submits and waits for all of a bundle's disks | Not built. A hung disk would hold up the others for some patience, and each bundle needs two hand-offs |
| **The loop submits a call's reads, and an `eventfd` tells it when they end** | Kept. The disks of all requests overlap, and the rules for patience and vain waits are gone. A disk has at most eight such calls, cancelled ones included |

One run each of 10 s, with three gateways, on eight cores of a machine at a load of 21 to 25:

| Offered a second | | Answered a second | Refused | Points' p50; p99 | Cores of all four nodes |
| --- | --- | --- | --- | --- | --- |
| 40 | The loop waits | 41 | 11% | 0.86; 2.4 | 2.0 |
| | It does not | 40 | None | 0.031; 0.15 | 1.6 |
| 500 | The loop waits | 45 | 90% | 0.94; 3.2 | 1.8 |
| | It does not | 85 | 82% | 0.69; 2.7 | 3.6 |

A cold call now needs a task and another wake-up. What that costs a node with one quick disk was not measured.

## Then the GIL

At its limit the busiest loop ran for 45% of the time, and waited on a lock, which we take for the GIL, for 36%. The interpreter took 37% of the node's CPU, the system 33%, and our kernel 10%. Over half of the calls still went to threads: basins, unsealed fields and other shards' chunks.

- A pool's threads shared one queue, which wakes two of them for a job and goes round them all. Each now has its own, and the one that fell idle last is next.
- The loop keeps the GIL while it cuts a point.

These were timed only together with [the new rule for refusing](refusing-only-the-excess.md#measured), so their own gain is not known.
