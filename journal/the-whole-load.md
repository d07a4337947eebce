# The whole load on separate machines

Three questions are left that one machine cannot answer. [Earlier trials](separate-machines.md) say what the VMs allow:
about 280 MB/s into each, 4 ms for a call, and some 24 GB of disk.

## The questions

| Question | Why one machine cannot tell | The fewest machines that can |
| --- | --- | --- |
| Does one site take 40 fields of 100 MB a second for ten minutes, with sealing, expiry, checked reads and one machine destroyed, and with level backlogs? | It takes about 60 cores, 17 GB/s of writes and 2 TB of disk | Nodes receive 4.3 bytes for each one, which fills the links of 62. Space asks for more: 160 open volumes of 32 steps, and a window in which they get sealed, need about 180 disks of 24 GB. Writers need 32 more. A tenth of that goes first, to find our own mistakes cheaply |
| Do three sites of 100 disks, at 500,000 requests an hour, come through one machine's power loss, and lose nothing when a whole site loses power? | That load overloads 32 cores, and a killed process loses no write | The 39 VMs on which [a site collapsed](separate-machines.md#300-nodes-in-the-true-size-layout), and generators that keep their power |
| Do disks that are held to a hard disk's rate carry their share of the full site, with the p99 table met? | Model disks know only the work that nodes declare, and not the file system's | A VM has one disk. 28 leave a stripe of 13 a choice. They get 160 MB/s and 20,000 requests an hour, as 700 get 4 GB/s and 500,000 |

**All three answers are misses.** No answer was wrong in any run, and no loss was found. Each run was made once, with TLS and etcd, and [Capacity](../docs/capacity.md) has the tables.
The VMs' traffic goes through tunnels that use their cores, and their processors differ by up to two times.

## 4 GB/s

Commit 72556f25, with volumes of 32 steps, a window of 180 s, `sealing_memory` of 4.4 GB and `repair_after` of 30 s. Each step was one field, so the log took 40 commits a second, where steps of 256 variables would make 0.16.

| Nodes | Writers | Seconds | Fields a second: due; saved | A step's p50 | Points' p50; p99 | Plain TCP into a node | Used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 12 | 300 | 4.0; 4.0 | 2.8 s | 0.016; 0.064 | 256 to 524 MB/s | 98 |
| 180 | 136 | 780 | 40.4; 38.0 from 180 s on | 21 s | 0.073; 0.53 | 62 to 383 MB/s | 89 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fields a second | 35.1 | 37.1 | 36.0 | 37.3 | 35.2 | 38.6 | 36.6 | 38.9 | 39.6 | 39.6 | 38.2 | 38.6 | 37.8 |

The node was destroyed at 386 s. Of 31,490 steps, 676 were still unsent a minute after the end. One receipt said `replayed`, which the benchmark counts as a miss. No step was refused.

**We started too few writers.** Each sends one step at a time, and had 3.37 s for it. By the gateways' logs a step took 3.37 s on average, so no writer could make up for a delay.
The small run had warned of it, with 2.8 s of 3.0, and we added only an eighth. Nodes used two fifths of their network and cores, so more writers may well reach 40. That was not run.

The gateways may be the next limit. The janitor's process used a whole core, and the others two thirds, which probably explains the points' waits. In 12 s of its profile,
15% went to `SiteClock.now`, which counted 180 machines' votes anew for each stripe that it looked at. 129 fields fell back to passing through a gateway, and one gateway grew to 2.8 GB.

On 18 nodes, with no fault, up to 224 MB/s of shards were being moved. Open copies make such small disks uneven, and we think that balancing chased them. On 180 there was none.

## Power loss at 300 disks

Commit 81006c02, with default timers and twelve generators on VMs of their own. A VM's eight disks were folders of one loop device, which the earlier trial's power cut also needed.

| From | What happened | Of about 1,390 requests in 10 s, refused |
| --- | --- | --- |
| 0 s | Nothing | 976 to 1,169 |
| 61 s | A VM at the running simulation's site loses power for 8 s | 1,061 to 1,113 |
| 121 s | So does the one with its first gateway, an etcd member and a holder of the log | 1,009 to 1,334 |
| 211 s | All 13 do, and 12 are started again after 8 s. The first point is answered at 224 s | All, and then 1,010 to 1,324 |

**The lake refused 82% of 500,000 requests an hour, and did so before any fault.** With a node for each disk, de88362 had [held that rate](separate-machines.md#300-nodes-in-the-true-size-layout) until its power cut.
Those were other VMs, but this looks like a regression. It also means that the run cannot say whether the collapse after one VM's power loss is mended.

- Nearly every refusal was "the nodes of SITE are too busy", at two of the sites. The third had no slow read in the first minute.
- In the first 2 s, 247 points were answered, which is about all that were due. From then on the lake took about 160 points, refused everything for some 4 s, and repeated. Those that it took waited 4 s.
- At one site, two VMs lost over four of their eight cores to their host, and had most of the slow reads. A slow machine should only double the waits.
- At the running simulation's site, four VMs had over 3,000 slow reads each in a minute. They used 1.3 to 1.4 cores of eight, and lost none. Many slow reads elsewhere were cancelled ones, as hedges are.

We think that one interpreter now does the work that eight shared, that a series' few machines concentrate it, and that reading round late nodes multiplies it. No node was profiled, so that is a guess.
Next: profile such a node, and run the same lake with a node for each disk. Refusing everything whenever nodes are behind also wastes what they could do.

The promise check's workload (`--seed 3301`, 110 s) ran across the site's cut. It found nothing against the five promises, and failed on progress: 234 of 512 fetches were served. No census was taken.
Afterwards every site had all its copies. The steps of the mix's writers all succeeded, but up to 154 s late. The logs of three VMs and the check's record were not kept.

**Two attempts never began**, because the generators were still issuing tokens at their start. Twelve generators with 300 identities needed about 45 s to be ready. The earlier trial had said so, and this run was not rehearsed locally.
That, and machines left waiting between steps, used up the time for a run at a lower rate. The three trials took 648 core-hours, and some 300 of them were spent waiting.

## Hard disks

The model ran twice on a shared machine, near 70b6dc40 and near b4f88464, at loads of 7 to 80. Its backlog stayed under 8 GB, and reached 12.5 during the rebuild.

| p99 in each run | Points | Small | Full |
| --- | --- | --- | --- |
| Finished simulations | 0.11, 0.14 | 0.32, 0.36 | 0.53, 0.61 |
| All follow a running one | 0.19, 0.21 | 0.46, 0.48 | 0.47, 1.3 |
| A rebuild. By a slip the first run's reads were warm, so it does not count | 0.20 | 0.55 | 0.94 |

Ingest and upkeep took 44% of the model's time, where [counted system calls](write-cpu.md) give 52%, so the model flatters. One lost disk of 28 is 25 times the full site's share of reads that must be rebuilt.
The site is not nearly full, and with fields this small it does not pace its seals.

The held disks ran 81006c02 on 28 VMs of two cores, with the log on three unheld ones. Eight writers sent 15 MB fields with a window of 850 s. The archive was at nside 128, with `volume_bytes` of 520 MB so that both
closed their volumes at 32 steps. The other settings were `lane_step_bytes` 262144, `piece_scale` 256, `scrub_rate` 9.7e6 and `abandon_after` 40.

| From | Requests | Saved, MB/s | Unsealed, GB | Operations a second: mean; busiest |
| --- | --- | --- | --- | --- |
| 0 s | Only the writers' checks | 157 to 174 | Rose from 6.5 to 21 | |
| 850 s | Finished simulations: p99 0.47, 0.76, 1.6 | 168 to 170 | 20 to 21 | 74; 102 |
| 1,020 s | All follow a running one: 360 of 822 refused, 2 unanswered | 139 to 168 | Rose to 39 | 82; 138 |
| 1,200 s | Only the writers' checks | 159 to 174 | Fell to 29 | 78; 116 |

The backlog grew until expiry began, so we cannot call it level. With the running simulation, the busiest disk stood at its paced limit, basins waited two minutes, and sealing stopped for two.
The model had shown nothing like it. We suspect the seeks to open steps, whose small fields the page cache's eviction also takes, but did not trace it. That every request follows one run is harsher than Zipf's law.

Nodes logged "fields of a read are absent or damaged here" 37 times, and once on the 180 nodes. No answer lacked a field, and no copy was missing. All 37 came during the overload, at many nodes and mostly for whole sealed stripes, so they may be rebuilds that ran out of time. We did not trace them.
The planned rebuild on held disks was not run.

## The second question again

A node's loop no longer waits for its disks, and a site refuses only its excess. Do three sites of 13 machines with eight disks each now hold 500,000 requests an hour, and come through one machine's power loss?
One machine has too few cores for that rate, and its disks and calls are too quick. The trial needs the same 39 VMs, since a series' placement depends on their number, but gives each six cores and not eight.

**It does not hold that rate: one set of VMs refused half, and [another](#other-vms-and-a-node-for-each-disk) 82% again.** No answer was wrong. The steps are in `benchmarks/machines/three_sites.sh`, and the links had MTU 9000.
Each row is one run or a part of one, on the same lake and VMs. Waits are those of answered points, as the range over spans of 10 s. They leave out each run's first span, whose p99 was 5 to 21 s.

| Source | Seconds | Points refused | p50 | p99 | MB/s between the busiest site's nodes |
| --- | --- | --- | --- | --- | --- |
| 186f68c6 | 60 | 49% | 0.20 to 0.33 | 1.6 to 3.2 | |
| 617777de, with no hedge that rebuilds, and no disk gone round | 30 | 81% | 0.18 to 0.21 | 2.8 to 2.9 | 19 to 144 |
| Then with hedges within their budget | 20 | 32% | 0.20 to 0.22 | 2.0 to 3.2 | 200 to 262 |
| Then as it is | 30 | 25% | 0.18 to 0.20 | 1.8 to 3.6 | 381 to 437 |
| [A slow machine is gone round whole](the-whole-load/slow-machine.patch) | 60 | 50% | 0.37 to 0.43 | 1.5 to 2.3 | 596 to 908 |
| No hedge that rebuilds, and nothing gone round, again | 50 | 42% | 0.18 to 0.21 | 1.6 to 3.7 | 95 to 213 |
| Then with hedges within their budget | 30 | 32% | 0.18 to 0.32 | 1.8 to 4.5 | 280 to 359 |
| Then with the patch, but only while the median machine answers in 40 ms | 40 | 49% | 0.29 to 0.93 | 1.9 to 5.1 | 455 to 603 |

- **The hosts starved some VMs.** In each sample of 5 s, four or more of the 39 lost 1 to 3.6 cores to their host, often more than they used, and which ones kept changing. That hides all but large differences between the rows. In the second row, one such VM held up its whole site.
- Nearly all refusals came from the running simulation's site. A request made about 25 calls to disks there, and 11 and 15 at the others. Its busy nodes used 0.6 to 1 core, and most of their calls went to threads.
- **Going round a slow machine lost.** We had guessed that a gateway calls each disk too seldom to notice one. But a rebuild reads nine shards, and we think that each of 13 gateways chose its own machine. Rebuilds then made all the others slow. A first run of that patch failed on a bug of ours, and is not shown.
- So it is not shown that a slow machine at most doubles the waits. Gateways would have to agree on which to go round, and the rest would need the room to rebuild it.

Two further runs never began, because a script was missing from what we had copied, and we gave the VMs back before looking. This trial took 138 core-hours, and 30 of them went on those two.

### Other VMs, and a node for each disk

Commit 743b0600 then ran on 39 new VMs of the same size, whose hosts were busier. Each row is one run, in this order, on one lake. Waits are again of answered points, after the first 10 s.

| Nodes | An hour | Seconds | Requests refused | p50 | p99 | A VM's cores at the busiest site: used; stolen; most stolen |
| --- | --- | --- | --- | --- | --- | --- |
| One for each machine | 250,000 | 130 | 58% | 0.28 to 0.67 | 2.9 to 5.4 | 1.3; 0.9; 3.7 |
| One for each machine | 500,000 | 60 | 82% | 0.41 to 0.72 | 3.3 to 4.8 | 1.3; 1.1; 3.5 |
| One for each disk | 500,000 | 60 | 31% | 0.30 to 0.43 | 1.9 to 3.9 | 2.1; 1.3; 2.6 |

**Here the lake refused as much as before the changes, and a node for each disk answered nearly four times as many.** So the VMs are not the whole cause, and the first set's lower share may be luck.
We think that a thread whose processor is stolen while it holds the GIL stops all eight disks, and that one process cannot use the cores that are left. The worst VM was also less starved in the last row, which may explain a part.
A run that was to go back to one node for each machine was refused, rightly, because we reused its older config. No run had the old source on these VMs.

- At 61 s of the first row, a VM of the busiest site lost power for 8 s. Of the points, 55% were refused before and 59% after. No request failed or went unanswered, and after the last row no copy was missing. The lake was overloaded throughout, so the fault's target is still untested.
- Writers fell up to 70 s behind. No value was wrong. In the last row one receipt said `replayed`, which the benchmark counts as wrong. That step took 1.8 s, so it was probably sent twice, but we did not trace it.
- This took 97 core-hours more.

Next: let a node serve its disks from several processes, or take a call's whole way out of Python. Compare on machines whose cores are their own.

## The first question again

Was the site the limit at 38 fields a second, or were its writers? Some of their VMs got less from plain TCP than they were to send. One machine cannot tell, for the reasons above.
The trial keeps the 180 nodes, which space asks for, and has 180 writers on 60 VMs, so that each has 4.4 s for a step and each VM sends 67 MB/s. The steps are in `benchmarks/machines/one_site.sh`, and were rehearsed on one machine.

**It missed again, with 36.0 fields a second over the last ten minutes.** This was one run of 63b565ca, with six gateways and runs of 24 steps. A node that held the log was destroyed at 413 s.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fields a second | 32.8 | 36.2 | 36.8 | 35.4 | 36.9 | 36.5 | 37.4 | 34.5 | 38.1 | 36.5 | 32.9 | 34.2 | 37.8 |

- **Our guess was wrong: a third more writers saved no more.** A step took 4.6 s where it had taken 3.4, which is how a shared limit looks.
- We think that the limit is the VMs' hosts. They took 0.68 cores from a node's VM that used 1.07, and 0.60 from a writer's that used 0.42. With all VMs fetching at once, plain TCP gave a node 125 MB/s on average, and the slowest 39. The lake received 82 at each, and a step waits for the slowest of its three nodes.
  That does not rule out a limit in the lake. The one process of each gateway used 0.35 to 0.63 cores.
- Of 31,633 steps, 1,708 were still unsent a minute after the end. None was refused to its caller, and no receipt said `replayed`. All 11,592 points and 141 whole fields were exact. The points' p99 was 0.45 s.
- The backlog stayed between 300 and 380 GB. The destroyed node's data was whole again within 70 s.
- These disks had 21 GB free. The fullest stood at 89 to 100% while the mean was 41%, and in the first eight minutes gateways turned 37 uploads back, in the four that we read because a node was full. Clients sent them again. A stripe's room is half of such a disk, so this says nothing about disks of 20 TB.

The trial took 415 core-hours, of which about 125 were spent waiting between two of our commands. More VMs on the same hosts would not answer the question, so we did not try a third time.

## The second question a third time

A node now reads on the kernel's own threads, and a gateway tells a slow machine from a busy site. Does a node for each machine now carry as much as a node for each disk, and what does one machine's power loss cost at a rate that is held?
One machine has too few cores for the first, and cannot show the second. The trial takes the same 39 VMs of six cores, and twelve generators.

**For finished runs it now answers everything at 500,000 an hour, also through a machine's power loss. The waits are still missed, and a running simulation still brings refusals.**
No value was wrong. The rows are single runs, in this order, on one lake. The links had MTU 9000, and `bench evict` ran beside every node. Plain TCP was not measured, and a node for each disk was not run again.

| Source | An hour | Seconds | A simulation is running | Refused |
| --- | --- | --- | --- | --- |
| 74036fa0 | 250,000 | 50 | Yes | 7.5%, three quarters of them in the first 10 s |
| 74036fa0 | 500,000 | 60 | Yes | 10% |
| d63da222 | 500,000 | 70 | Yes | 38% |
| That with [three rules in turn](the-whole-load/three-rules-in-turn.patch) | 458,000 | 270 | No, since its generator was late and did not run | 1.7% |
| The same | 500,000 | 180 | Yes | 21% |
| 51df51d2 | 500,000 | 140 | No | None of 19,372 |

The earlier trials had refused 51 to 82% with a running simulation. They had other VMs, so this is no alternating comparison. Here too, hosts took up to 3.4 cores from single VMs. We do not know why the third row is worse than the second.

**We guessed that going round slow machines kept the refusals going, and the trial did not bear that out.** The patch changed the rule every 30 s.

| Share refused in each span | Every slow machine is gone round | None is | Only the worst |
| --- | --- | --- | --- |
| Finished runs | 0, 6.5, 0% | 0, 0, 0.1% | 0, 0, 8.4% |
| A running one | 12, 27% | 10, 44% | 21, 12% |

The refusals follow [spells in which all of the site's reads stall](bugs/1640-a-sites-reads-stall-together.md), under each rule. So the rule stays as it is. In the first three runs, the p99 of the side load's steps was 24 to 51 s.

### The power cuts

At 70 s of the last row, the VM with a site's first gateway, an etcd member and a holder of its log lost power for 30 s. No request was refused.

| Seconds: p50; p99 | Points | Small basins | Full basins |
| --- | --- | --- | --- |
| The 70 s before | 0.15; 0.41 | 0.45; 1.35 | 1.5; 4.4 |
| The 70 s from the cut | 0.21; 1.13 | 0.54; 2.64 | 1.7; 13.3 |
| The target p99, which a fault may double | 0.25 | 0.6 | 2 |

One of 1,794 receipts said `replayed`, which the benchmark counts as wrong. A step whose first answer was lost gets that, but we did not trace this one.

Then all 13 VMs of that site lost power for 8 s, at the same rate, with eight generators at the other sites. Requests were refused for about 14 s, each naming the site, and none afterwards. That is by the records of six generators.

The promise check's workload (`--seed 3601`, 130 s) ran across that cut. It found nothing against the five promises in 10,398 calls, 3,171 steps and 10,122 events. No census was taken.
**It failed its rule for progress**: two minutes after the fault, the site still [reported missing copies](bugs/1641-upkeep-waits-after-a-power-cut.md). We kept the VMs until that had cleared. The trial took 235 core-hours.
