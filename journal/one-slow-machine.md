# One slow machine is no busy site

These rules have been replaced: see [Going round a disk by its wait](going-round-by-waits.md).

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

## Both aims are still missed

These runs are of commit d63da222, on a quiet machine of 32 vCPUs.

### A machine that is away

The aim is twice the p99 and no refusal, at 70% of capacity. Each row is one run of `benchmarks.degraded_reads` at 125 requests a second, with phases of 10 s. No answer was wrong.

| | Points' p99 in s: before; during; after | Small basins' | Refused during it, of 1,265 | After it, of 1,292 |
| --- | --- | --- | --- | --- |
| Killed | 0.15; 0.50; 0.35 | 1.4; 13; 8.6 | 0 | 10 |
| Cut off | 0.13; 0.76; 0.43 | 2.4; 11; 8.6 | 0 | 13 |
| Paused | 0.49; 1.26; 0.51 | 19; 18; 7.7 | 95 | 58 |
| All six restarted in turn | 0.20; 1.29; 1.59 | 1.6; 15; 6.6 | 11 | 85 |

Fewer are refused than [the earlier 9 to 15%](reads-round-a-machine.md#at-70-of-capacity-the-aim-is-missed), but basins wait instead, full ones for up to 25 s. The restarts may have run on into the last phase.
That rate is 70% of a capacity that we did not measure again. The two gateways used 0.9 cores each with no fault, and basins piled up before the pause, so the true share was probably near 90%.

### Beyond capacity

`python -m benchmarks.busy_nodes LAKE 100 500 --seconds 12 --ingest 1` had four nodes and 12 gateways. The commit took turns with itself less this rule. At 100 a second, both answered all, at the same cost.

| At 500 a second, three runs | Without the rule | With it |
| --- | --- | --- |
| Points answered a second | 77, 141, 151 | 141, 106, 121 |
| Basins | 1.8, 5.6, 5.3 | 8.0, 8.0, 8.7 |
| Points' p50, s | 0.75, 0.28, 0.24 | 0.28, 0.23, 0.36 |
| Their p99 | 3.4, 1.8, 2.0 | 2.0, 2.8, 3.3 |
| The generator was late by up to | 4.5, 2.7, 2.7 | 2.1, 3.1, 4.2 |
| Nodes' ms an answer | 51, 40, 40 | 50, 50, 49 |

**The model's gain did not show, and the rule may cost a fifth of the points.** The host held up the first run of each. The waits include the generator's lateness, so they say little of the lake.
More basins were let in. We also suspect that the busiest of four machines passes for slow, and is gone round. Next: several generators, and no going round of an answering machine while the site refuses requests.
