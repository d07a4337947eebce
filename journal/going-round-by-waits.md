# Going round a disk by its wait

This replaces [the rules for one slow machine](one-slow-machine.md). [Admission](one-admission-rule.md) was replaced with it, and that page has the figures for both.

## The problem

On 63 machines the lake refused 6 to 55% of 500,000 requests an hour, with nothing failed and most cores idle. Each node of the busiest site rebuilt about 100 stripes a second.
Seven detectors judged slowness, and four layers hedged, each on a budget of its own. A rebuilt read costs 10 to 15 plain ones, so each reaction made another machine look slow.
On one computer, a healthy site of 14 machines at 70% of its capacity refused 21 to 48%.

An evenly loaded site at 70% can afford 5.6 reads for each that it moves off one machine. So **no rule can hide a lost machine at 70% on a 10+3 code**. That takes [a second copy](second-copies.md). The aim here is that nothing collapses.

## Options

These are the share refused and the points' p99 in seconds, at 70%, in a queueing model with the costs of those 63 machines. It was far kinder than real processes, so it only ranks.

| Added to the old rules | Two machines 2 to 10 times slower | One dead |
| --- | --- | --- |
| Nothing | 51%, 6.6 | 23%, 1.6 |
| No going round | 17%, 4.2 | 0.2%, 0.40 |
| A cap on rebuilds | 17%, 4.6 | 0, 0.41 |
| **Compare waits** | 0.1%, 0.96 | 0, 0.17 |
| Nodes shed their excess | 57%, 7.8 | 24%, 0.35 |
| A spare shard in each rebuild | 51%, 6.8 | 23%, 1.6 |
| Local parity | 38%, 5.8 | 5%, 1.0 |

Not going round was no cure on real machines either: one that had lost 1.6 cores to its host built a queue of 9 s, and a quarter of the requests were refused.

## The rule

It is in `membership/waits.py`, and [the architecture](../docs/architecture.md#slowness-and-overload) states it. These were the choices.

- **The wait is that of the oldest unanswered read, and no mean.** It falls to nil when the disk has caught up, so a slow machine gets all that it can do, and only its excess is rebuilt.
- **Nodes say what they await.** A prototype kept a detector of silence in each node, since a gateway may have no call to a paused helper. `ListWaits` gives the gateway that, and its own round trip shows whether the node runs. In a model it goes round one slow disk within 0.3 s, where the prototype waited 2 s.
- **A machine is as slow as its second slowest disk.** One ill disk then condemns no others.
- **A hedged disk keeps its wait for a second.** Its read is cancelled, so it would otherwise look idle at once.
- **The budget is as large as the work itself.** One paused machine of 14 needs 70% more. In the model, a tight cap on top of this rule took the refusals from 0.4% back to 18%.
- Upkeep's reads are no longer hedged. They wait 10 s for a paused helper, and then take another.

## What the simulator found

`tests/simulation/storm_scenes.py` charges a node for each message that it sends. Counting the messages showed two costs that our first version had missed.

| 13 machines, one dead, 126 points | Reads sent to nodes | Nodes busy | Refused | p99 |
| --- | --- | --- | --- | --- |
| The first version | 1,001 | 81% | 16 | 2.2 s |
| **Gateways' own hedge goes by the site's recent wait** | 609 | 48% | 0 | 0.63 s |

A request that took over 0.15 s was also sent to a second gateway, which read it all again. Its budget of a tenth had 50 hedges saved, and earned more each time that it refused one.
It now waits for three times what the site has lately taken, and for a second more at the gateway's own site.

The second cost was `ListWaits` itself, which every read of over 40 ms asked for. It is now sent only once a read is half as late as a rebuild would be, so a site that is busy everywhere sends few. We did not time that apart.

## Wrong guesses

- **A hedge is harmless if no rebuild is possible.** It made a second machine wait for the slow one, and requests that needed only the second were refused. It now needs enough disks that are neither slow nor down.
- **A node's wait can leave out what it waits for helpers.** A node with a full loop is slow to notice replies, so all its delay passes for that. The round trip of `ListWaits` now counts too.
- **Signals can hold a node to a share of a core.** Stopping and starting its threads every few milliseconds cost it nearly the whole share, and 20 minutes of measurements said nothing. The benchmark uses cgroups.

## What is left

- On hard disks, the stripes of one read may have several stand-ins, each with its own calls. Quick disks have [one for the whole read](one-call-a-machine.md#rebuilds).
- The budget does not count a chunk that a node rebuilds in place of a slow neighbour's. Few reads need a neighbour any more.
- Nothing here was run on hard disks.
