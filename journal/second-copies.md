# Second copies of popular shards

**In the simulator, a site at 70% now refuses nothing with one or two machines slow or dead, or one paused. On throttled real processes the storm's targets were missed,** and even its healthy control mostly refused. [The cause that we found](bugs/3210-a-starved-node-spends-its-time-waking-threads.md) was in the nodes' threads. [A crew of readers](a-crew-of-readers.md) has since replaced them, and that page has the later runs.

## The problem

[Going round a machine](going-round-by-waits.md) costs about 15 reads for each one moved, and a site at 70% can afford five. In trials, only a cheap second place for each read ended the refusals.
A 1+1 code stood in for it, on 14 machines at 70%. With one machine dead, paused or two slow, it refused nothing in nine runs, even under the old rules, where a 10+3 code refused 49 to 77%.
That code also needed no neighbour's chunk, which reads have since stopped needing. So the gain of the copy alone was still to be measured.

## The design

[The manual](../docs/cached-copies.md#second-copies-of-popular-series) has the rules. These were the choices.

| Part | Choice | Why, and what else was weighed |
| --- | --- | --- |
| What is copied | A data shard's whole file, with its head and apron | The same code cuts it, and the same checksums cover it. |
| Its name | A number made of the stripe, the shard and 26 bits of the stripe's mark, which the gateway puts in the slices | The kernel and the node's reads did not change, and a disk can have a stripe's parity and a copy of its data. A stale list or another history's file gives nothing. The first design keyed it by stripe, and so allowed one shard of a stripe on a disk. |
| Who knows | Not the catalog. Disks list it with their [cached copies](cached-copies.md), under the same digest in the heartbeat | One list, one budget and one call to drop serve both kinds. |
| Where | One other machine for each machine and region, by preference one with no data of that stripe | That machine has none of the simulation's load, so it can take one shard's worth. The first design spread a machine's copies over many others. Then a read that turns to them makes several calls for one, and any two lost machines share some shard. We did not measure that. |
| Popularity | Different analysts, for each family of stripes. Heartbeats carry a sample of eight a second | No call is added, and every gateway learns it, so a new janitor knows at once. A site that restarts forgets it, so a copy stays until its room is wanted. |
| Choosing | The place whose recent wait and unanswered reads are less, by 4 ms | An idle site looks up no copy, and keeps one cache warm. |
| Hedging | When a read is late by twice the other place's expected wait, and by three times the site's usual one | A site that is busy everywhere hedges little. |
| Damage | The node checks a copy that has left values, and drops it if a checksum fails | Dropping every such copy would copy 10 GB again for an area that only crosses a shard's edge. Copies are not scrubbed. |

## What the copies gain by themselves

These are single runs of the model in `tests/simulation/storm_scenes.py`, at 70% of what its busiest machine can do, with and without `cached_share: 0`. Faults strike the busiest machines for 6 s. Each cell has the share refused and the p99 in seconds.

| | Healthy | One 10 times slower | And one 3 times | Paused | Dead | Two dead |
| --- | --- | --- | --- | --- | --- | --- |
| Without copies | 0, 0.10 | 19%, 2.7 | 32%, 2.9 | 14%, 1.5 | 8%, 1.2 | 43%, 2.9 |
| **With them** | 0, 0.11 | 0, 0.14 | 0, 0.22 | 0, 0.12 | 0, 0.10 | 0, 0.45 |

## On real processes

`python -m benchmarks.storm` gave no wrong answer in any run. Each cell has the share unanswered, and then the points' p99 in seconds.

**Before the nodes answered reads on a thread for each connection,** it ran on a crowded machine, at 70% and with copies, for 10 s. Two runs on a lake whose aprons were out of date refused 8 to 19%, and are left out.

| Healthy | Dead | Paused | One slow | Two slow |
| --- | --- | --- | --- | --- |
| 0, 0.32 | 0, 1.30 | 0, 0.49 | 0, 1.01 | |
| 0, 0.77 | 0, 0.44 | 0, 0.78 | | 3.2%, 2.2 |

**With those threads,** one run without copies at 40% refused 0, 0.1% and 0 with a machine slow, paused or dead, at a p99 of 0.42, 1.05 and 0.48 for a healthy 0.26. A run with copies at 70% refused 2.5% when healthy, and 5.7% with a slow gateway.

**The measurement that was meant to decide** ran four lakes side by side on 32 vCPUs, for 12 s a scenario, three times with copies and three times without, in turn. These are the shares unanswered, in %.

| At 70% | Without copies | With them |
| --- | --- | --- |
| Healthy | 53, 55, 15, 23, 51, 52 | 53, 54, 57, 50, 0, 0, 9, 13, 2 |
| One slow | 90, 43, 69 | 7, 18 |
| Two slow | | 82, 45 |
| Paused | 69, 39, 75 | 66, 85, 32 |
| Dead | 69 | 7 |
| A slow gateway | | 58, 0 |
| A greedy analyst | | 61 |
| Goodput in an overload, % of the capacity | 9 | 43 |

Without copies at 40%, the healthy site refused 0.6 to 26%, and one with a fault 0.3 to 57%. Most lakes ran out of time before their last scenario, and the host took CPU from four of the six rounds. The first round with copies met cgroups that a stopped run had left.
So these say little about faults. **They do show that a healthy control collapses,** with no rebuild and its nodes 92 to 97% busy, whenever its share was under 0.12 of a core.

We traced that on one lake, whose nodes needed at most 0.10 of a core for 100 requests a second and were then held to 0.147. The counts are of all nodes, over one run of 8 s.

| | Refused, of 786 | p99, s | The mean node's cores | Context switches, outside the event loops |
| --- | --- | --- | --- | --- |
| Not held | 0 | 0.04 | 0.073 | 30,000 |
| **Held** | **62** | **2.7** | 0.105 | **217,000** |
| Held, with a switch interval of 5 ms for 0.5 | 0, 0 | 0.55, 0.38 | 0.099, 0.092 | 98,000, 91,000 |
| Held, with 2 tracks from a gateway for 16 | 0, 0 | 0.28, 0.48 | 0.088, 0.090 | 77,000, 81,000 |

A late node has up to 64 calls on threads of their own. Each thread that waits for the GIL wakes once in each switch interval, so a node that falls behind spends its share on waking, and falls further behind.
Either change ended the refusals in both its runs. Two tracks doubled the p99 when nothing was held, so **nodes now have the interval of 5 ms.** That undoes [an earlier choice](many-disks.md), and has not been timed beside ingest.
Even then a held node's request costs a quarter more than the probe's, so the storm's 70% is nearer 85%.

One run with `--federation`, at 30 requests a second on the crowded machine, refused 15% when healthy and 30% with a machine dead. All refusals were at one site, whose busiest nodes were 97% busy. We did not trace it.

## At the full site

This is arithmetic, and none of it was measured at that size. The site has 10 PB of GRIB on 14.4 PB of hard disks, takes 4 GB/s from 20 runs, and 8 of each run's 256 variables are popular. We count no gain from sealing's compression.

| | If the eight share two lanes | If each is in a lane of its own |
| --- | --- | --- |
| Copies for all 20 runs | 310 TB, or 2.2% of the disks | 1,250 TB, or 8.7% |
| Runs that fit into the default 720 TB, and their share of the reads by Zipf's law | All | 11, with 84% |
| At a site so full that it refuses ingest, where about 170 TB fit | 10, with 81% | 2, with 42% |
| Copying new stripes, once shallow and once merged | 250 MB/s, or 6% of the ingest | 580 MB/s for those 11, or 14% |
| A newly popular run of 500 TB | 16 TB, in 2 hours or more | 62 TB, in 8 hours or more |

Each of 60 machines takes one shard at a time, at about 35 MB/s from hard disks that are in use. A run's copies go only to the machines that have none of a stripe's data, which at this size may be any.
On a paper site of 720 disks with 32,000 popular shards, one look took the janitor 1.8 to 2.9 s of processor time, and gave the machines equal shares. It looks for a 50th of its time, so there about every three minutes. Caching `_partners` took that to 0.8 to 1.1 s, and is yet to be added.
A series is popular about 2 s after its fifth analyst, and its newest stripes come first. The storm's 230 shards, of 0.45 GB, were all copied within 4 to 6 s of its first request.

**The design's 3% is missed, by up to four times.** It assumed a stripe for each variable, but [four large variables share a lane](merging-by-copying.md), and lanes are dealt before anybody reads.
A shard has each variable's chunks apart, so a copy could leave holes for the others. Its list would then have to name its columns, and a read be divided by column. That is not built.

## A slow gateway

With one gateway of four held to a third of the processor time that it needed, the p99 was 11 s and 0.6% got no answer. Clients take gateways in turn and leave only a silent one, and a starved one still answers its health checks.
A client cannot learn this by itself, since an analyst may send one request an hour. So the gateway compares the lag of its event loop with its siblings', and answers `gateway_busy` to a first try that offers to move on.

It first passed on everything until its lag had faded, and then took its whole share again. Each such burst waited over a second in the model. It now spaces the requests that it takes, and halves that spacing each second. The longest wait fell to 0.56 s. On real processes, the one run with a sound control refused nothing, at a p99 of 0.95 s for points and 3.7 s for small basins, where the control had 0.53 and 0.81.
Only the Python client makes the offer. A load balancer in front of other clients must notice a slow gateway by itself.

## Wrong guesses

- **Only the one call to a machine need know about copies.** A node that is short of processor time gives that call up, and the read goes on as a call to the disk, which then lacked the copy. The gateway doubted a sound copy and rebuilt. In the model that doubled the p99 with a paused machine.
- **A hedge shows that a machine is paused.** The hedge came before the gateway had asked whether the node runs, so users' reads kept finding out. Asking at once took the model's p99 from 0.110 s to 0.083.
- **A copy that is out of reach should be made again at once.** That adds copying to a site that has just lost a machine, and a reboot would start terabytes of it. It now waits for `repair_after`.
- **A rebuild costs a read of each helper.** With one machine of 14 dead and no copies, the others went from 24% busy to 59%, which makes it about 15 reads. The budget now charges 1.6 for each helper, and is half as large again, so it allows about what it did.

## What is left

- Run the storm again, on one lake at a time and five seeds.
- Two slow or dead machines may be a shard's two places. Its reads are then rebuilt, as without copies.
- Statistics and large areas still rebuild. So does a site from before format 5, whose fields must be screened.
- The storm has no slow disk. The simulator has a hung one.
- None of these runs was on hard disks or on separate machines.
