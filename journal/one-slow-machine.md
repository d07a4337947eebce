# One slow machine is no busy site

## The problem

On [separate machines](the-whole-load.md#other-vms-and-a-node-for-each-disk), a site refused 58% of its requests while its VMs used 1.3 of six cores.
Gateways judged load only by how long requests took, and nearly every request needs the slow machine. We found four causes.

- After requests of over 0.2 s, a gateway ran only six at once. At 0.5 s each, that is 12 a second, however idle the site.
- The ration allows 0.3 s of work under way. If requests take 0.6 s for any reason, it settles at about three a second for each gateway. With 13 gateways, those few keep it in force.
- One machine at most was gone round. A slow one also taught its gateways that reads are slow, and then was not late.
- In a real overload, hedges and rebuilds added a fifth to the work.

We reproduced these on one machine and in a model. That they caused the VMs' refusals is a guess.

## The rule

**A wait is slow if it is over four times that at the site's median machine.** Each gateway keeps a fading mean of its small calls' waits at each machine (`flow/machine_waits.py`).

- A request with a slow wait gives up its turn and its place in the ration (`flow/siding.py`). At most a second's worth may do so.
- Only a slow wait is hedged, or counts against a disk.
- Every machine whose mean is slow, and which is late for most of its time, is gone round, if the others can rebuild its shards.
- If the median machine's own wait stays over 0.3 s, the site is busy, and the ration begins.

## The options, in a model

`tests/gateway/paper_machines.py` puts the real admission, routing and hedging before machines that are one queue each. A slow one has a quarter of the speed.
Its rebuilds are cheaper than real ones. Each cell is one run of 8 or 12 s, with the share refused and the p99 in seconds.

| | 1 of 6 slow, at 70% | 2 of 6, at 35% | 2 of 13, at 35% | Work for an answer at five times capacity, 13 machines |
| --- | --- | --- | --- | --- |
| Before | 16%, 0.8 | 26%, 0.9 | 24%, 2.3 | 1.20 |
| Slow waits step aside | 0, 1.3 | 13%, 2.6 | 27%, 3.7 | 1.20 |
| And only those are hedged | 0, 1.3 | 22%, 2.6 | 29%, 4.6 | 1.05 |
| And two machines' late disks are gone round. This lost | 0, 1.3 | 22%, 2.6 | 0, 1.1 | 1.05 |
| In its place, slow machines are gone round whole | 1%, 0.7 | 0, 0.65 | 4%, 2.3 | 1.05 |
| **And neither a rebuild nor a call's own work counts as a wait** | 1%, 0.7 | 0, 0.3 | 0, 0.7 | 1.05 |

Stepping aside alone only trades refusals for waits. In the first column, the site is 98% busy once its rebuilds are counted.

### Passing stalls

The first version went round a machine after one stall. On a loaded computer, a site of 13 then rebuilt half of what it gathered, with no node down. Our model had lacked that case.
Here every machine stalls for 0.1 to 0.3 s every few seconds, and helping a rebuild costs twice as much as above.

| Refused; work for an answer | Stalls at 13 machines and 2 gateways, at 55% | 2 of 13 slow, at 35% |
| --- | --- | --- |
| Before this rule | 0; 1.19 | 43%; 2.6 |
| The first version | 9%; 1.73 | 0; 1.9 |
| Its wait must also exceed twice a rebuild's | 0; 1.19 | 14%; 2.4 |
| Only calls that do not overlap count | 2%; 1.50 | 0; 1.8 |
| It must be late for 35% of its time | 4%; 1.37 | 0; 1.9 |
| **For half of it** | 0; 1.17 | 0; 1.95 |

The next table is of the first version.

## Measured

Six nodes of four disks served 107 requests a second, about 60% of their capacity, on a quiet machine. Commit 446e9b5f and this rule took turns, with phases of 6 s. No answer was wrong.
The slow node was stopped for 0.3 s of every 0.4.

| Three runs | Slow, before | Slow, after | Paused, before | Paused, after |
| --- | --- | --- | --- | --- |
| Refused, of 674 | 59, 0, 0 | 0, 0, 0 | 42, 59, 25 | 0, 40, 0 |
| Points' p99, which is 0.06 to 0.13 s when healthy | 1.11, 0.82, 0.69 | 0.63, 0.49, 0.50 | 0.89, 0.86, 0.91 | 0.96, 1.46, 0.33 |
| Small basins' p99, which is 0.35 to 0.8 s | 2.8, 5.3, 5.0 | 3.4, 2.1, 1.6 | 2.0, 1.9, 1.7 | 3.8, 3.2, 1.2 |
| Nodes' ms a request, which is about 26 | 32, 37, 37 | 42, 45, 47 | 49, 43, 48 | 47, 48, 43 |

The five nodes that were left used a whole core each, on average. So what remains here is [the cost of a rebuild](reads-round-a-machine.md), and basins that are no longer refused wait instead.
