# Sealed storage on separate machines

Sealing had been timed on one machine only, where disks are fast and calls between nodes are free. These are all the runs on VMs,
the bad ones too. [Capacity](../docs/capacity.md) has the last of each kind, and the method. Each row is one run, with TLS and etcd, and
every answer checked. Waits are in seconds. "p99" gives points, small basins and full basins; a minute has so few basins that theirs is
the slowest or nearly so. Up to commit f93b87b, VMs had two to eight cores; later ones had four.

## What the machines allow

| | Measured |
| --- | --- |
| A health check from a client to its own site's gateway | 4.6 ms, so every call within a site costs about 4 ms |
| One plain TCP flow between two VMs, MTU 60,000 | 35 to 215 MB/s |
| Into each of 14 VMs, when all send to four others | 160 to 380 MB/s, 280 on average |
| A direct write to a VM's disk | 2.0 GB/s |

The VMs also drop idle pages from their cache, so a "warm" node still read its disk 5 to 30 times a second. One of the first twelve
lost a quarter of its time to its host's other tenants.

## Cold disks: hedges brought a busy site down

Fourteen nodes held 52 GB of shards, with 0.8 GB of page cache each and disks held to 2,000 operations a second.

| Commit | An hour | Point p50 | p99 | Disk reads a request | Each disk, a second |
| --- | --- | --- | --- | --- | --- |
| 31f64ba, points alone | 150,000 | 0.041 | 0.11 | 237 | 700 |
| 31f64ba, small basins alone | 3,000 | | 0.95 | 1,660 | 130 |
| 31f64ba, while a scrub read 20 MB/s | 50,000 | 0.056 | 0.62, 4.8, 9.8 | 736 | 720 |
| 31f64ba | 50,000 | 0.047 | 0.21, 1.2, 3.4 | 466 | 440 |
| 31f64ba | 100,000 | 0.45 | 1.9, 23, 36 | 831 | 1,680 |
| 31f64ba | 150,000 | 0.54 | 2.3, 27, 46 | 612 | 1,790 |
| 3f93b8b, with no hedges between nodes | 100,000 | 0.055 | 0.29, 1.4, 3.4 | 342 | 670 |

We first blamed the basins, which read each volume six times. But a request should not need more reads because there are more requests,
and at 100,000 the nodes also sent each other three times as much for each. A node that waited 30 ms for a peer rebuilt the range from
ten other shards, and paid one hedge for it. So a budget of a tenth doubled the load, which made every peer late. Nodes that the gateway
called slow were gone round with no budget at all. The last row changed only those two rules, as a trial. It also has the
commits between, none of which touched them.

Then a rebuild was made to cost ten hedges, and to wait until a shard lags behind the read's others. Basins went straight to each shard's node.

| Commit | An hour | Point p50 | p99 | Disk reads a request | Each disk, a second |
| --- | --- | --- | --- | --- | --- |
| 3c3a17e, just after a restart | 50,000 | 0.052 | 1.7, 4.0, 9.3 | 470 | 460 |
| 3c3a17e | 150,000 | 0.049 | 0.20, 1.8, 4.8 | 295 | 880 |
| 3c3a17e | 250,000 | 0.15 | 0.78, 11, 26 | 329 | 1,600 |
| a77af32 | 50,000 | 0.039 | 0.16, 1.1, 4.5 | 345 | 340 |
| a77af32 | 150,000 | 0.049 | 0.23, 1.7, 5.0 | 304 | 910 |
| a77af32 | 200,000 | 0.063 | 0.35, 2.0, 5.9 | 310 | 1,220 |

Reads a request no longer grow with the load, so the limit is now the disks' own. In the first row all the slow waits fell in the first 15 s, while nodes
were opening their heads and our script was still emptying their caches. That spoiled a count of a cold point's reads too. Two later counts, each after
one emptying, gave 301 over 24 points and 277 over 76. Both include whatever else the machines read.

## Lost nodes

The same site at 30,000 requests an hour, commit 3f93b8b. No answer was wrong, and no field was lost.

| | Point p50 | p99 | Disk reads a request | Unanswered |
| --- | --- | --- | --- | --- |
| Healthy, after the repair | 0.040 | 0.12, 0.62, 2.5 | 419 | |
| One destroyed, the 30 s before repair | 0.092 | 0.44, 1.2, 3.4 | 962 | |
| During its repair: 3.8 GB in 63 s | 0.31 | 1.7, 14, 25 | 1,980 | |
| Three destroyed, before repair | 0.31 | 1.5, 2.4 | 1,680 | |
| During their repair, which was 44% done after 170 s | 2.1 | 8.5, none, none | 2,410 | 19 of 62 basins, 30 s after the end |

Repair made every disk look slow, so the hedges joined in. With three lost, a writer of 40 fields a second fell 85 s behind.
One node made 27% of the rebuilt bytes: on 14 machines a stripe has one spare, and a series' stripes share it.

At a77af32, repair gives way to readers.

| | Point p50 | p99 | Disk reads a request | Refused |
| --- | --- | --- | --- | --- |
| Healthy, after the repair | 0.034 | 0.11, 0.56, 3.9 | 327 | |
| One destroyed, before repair | 0.073 | 0.61, 1.2, 3.3 | 685 | |
| During its repair: 3.9 GB in 39 s | 0.081 | 0.26, 0.67, 2.3 | 880 | |
| Three of the other 13 destroyed, before repair | 0.57 | 2.9, 5.7, 8.1 | 1,240 | |
| The next 69 s | 2.3 | none | 1,440 | 46 of 573 |
| The 30 s after that | | none | | 235 of 236 |

**The last rows were a failure**, which [a later run](#after-the-work-on-memory-and-slow-disks) did not repeat. With ten nodes left, every stripe had to be sealed again with a narrower code. Each node's process grew from about 500 MB
to 900, of the 1.3 GB that we had left its machine, and the page cache fell to 90 MB. From 104 s after the fault the nodes went silent one by one, most likely
rereading their own code from the capped disks, and some processes ended. In 70 s only 6% of the missing shards had been made good. No answer was wrong.
The machines had to be given up before the nodes could be restarted with more memory, so recovery was not seen.

We suspected the 512 MB of idle buffers. [It was the allocator.](node-memory.md)
The earlier run, with eleven nodes left, had reached 735 MB.

## Whole 100 MB fields

Commit 9f24d01, 48 steps in one stripe on 14 nodes, cold.

| Disks | One field | Europe, one step | Eight fields |
| --- | --- | --- | --- |
| Not held back | 6.3 and 5.2 | 1.2 | 13.5 |
| 2,000 operations a second | **Refused** after 12 s | 2.8 | 66 |

A field is 98,000 reads, which [was known](sealed-form.md#points-against-whole-fields-at-true-size): 4.9 s at that cap. The rest was not.
The gathering node read its own shard only after its peers' had come. It drew 180 MB for 99. The entry gateway asked a second gateway after
150 ms, which gathered the field again. And on the slow disks, hedges kept all 13 at their cap for 20 s, until a fixed timeout called healthy nodes unreachable.

| After those were mended | One field | Europe | Eight fields |
| --- | --- | --- | --- |
| 370ddec, not held back | 4.9 and 2.9 | 1.1 | 20 |
| 370ddec, 2,000 a second | 9.5 | 1.9 | 27 |
| 54962c7, not held back | 3.5 and 3.1 | 1.7 | 9.5 |
| 54962c7, 2,000 a second | 10.0 | 1.9 | 40 |

At 370ddec the disks made just the 98,000 reads. The field then went to one node, to the gateway and to the client, each hop waiting for all of it.
Sending it on in parts would hide two of those hops. The release was not timed on these machines.

## After the work on memory and slow disks

Commit 8c9178e has [one heap](node-memory.md), and [reads through the gaps](whole-fields.md) on slow disks. The site was as above: 14 nodes left 1.3 GB each,
disks held to 2,000 operations a second, and four VMs with a gateway and a generator each. Its 37 GB of fields were loaded by 7913354, and every server was then restarted.
These were other VMs than before, and the old commit was not run on them, so a small gain may be the machines'.

| Rows from the second on are at 30,000 an hour | Requests | Point p50 | p99 | Disk reads a request | Largest node so far, MB |
| --- | --- | --- | --- | --- | --- |
| 50,000 an hour, 60 s | 879 | 0.033 | 0.125, 0.62, 3.4 | 337 | 151 |
| Healthy, 39 s | 320 | 0.031 | 0.099, 0.61, 1.7 | 274 | 156 |
| One destroyed, the 30 s before repair | 259 | 0.048 | 0.40, 2.3, 2.1 | 506 | 191 |
| Those without the first 4 s | 221 | 0.048 | 0.165, 0.63, 2.1 | 508 | |
| During its repair: 3.9 GB in 34 s | 259 | 0.081 | 0.26, 0.61, none asked | 1,310 | 537 |
| Healthy, after the repair | 299 | 0.030 | 0.088, 0.46, 2.0 | 263 | |
| Three of the other 13 destroyed, the 30 s before repair | 239 | 0.089 | 1.5, 3.3, 3.0 | 868 | 538 |
| While all was sealed again as 6+3: 63 GB written in 104 s | 832 | 0.26 | 2.1, 2.0, 6.1 | 969 | **575** |
| A minute on ten nodes, from 40 s after that | 470 | 0.031 | 0.13, 0.66, 2.6 | 325 | |

**No node ran out of memory**, nothing was refused, and no field was lost. The other nine peaked at 380 to 490 MB, and no machine had less than 600 MB available.
The memory was not given back: four minutes after the work, each node was still within 10 MB of its peak.

A dead node still makes the points' p99 four times as long over those 30 s. The worst waits are in the first seconds, before it counts as down; after them it is 1.7 times.
During repair it is 2.7 times. Each window has only about 20 small basins, and at most 11 full ones.
In the first row, memory was still being taken from the machines for up to 28 s. Their caches had been emptied just before.

Whole fields came from a second lake on the same VMs, with 48 steps in one stripe and no limit on memory. Its files were dropped from the page cache before each request.
The client was on one of the four gateways' VMs, so a request that entered there saved a hop.

| | Seconds | Disk reads | MB read |
| --- | --- | --- | --- |
| One field, disks not held back | 3.06 (the first after the restart), 1.72, 2.14 | 98,600 | 510 |
| At 2,000 a second | 3.74, 2.49, 3.41 | 8,800, 5,900, 5,100 | 4,780 |
| Europe, not held back | 1.57, 0.94 | 2,700, of which 2,080 on one disk | 13 |
| At 2,000 a second | 1.45, 1.26 | 1,600, 1,800 | 185, 160 |
| Eight consecutive fields, not held back | 7.9 | 271,000 | 1,220 |
| At 2,000 a second | **32** | 119,000 | 30,900 |

On one plain TCP flow, 100 MB reached the client in 0.75 to 2.0 s, from five VMs in turn. From ten at once it took 0.21 and 0.37 s.
So a gathering and two hops, one after another, take 1.7 s or more here even if the disks take no time.

**The eight fields on slow disks waste most of their time.** The disks were nearly idle after 9 s. The nodes took in 1,900 MB, against 780 on fast disks,
and one node took 1,200 of that. For the eight fields, the nodes' logs have 15 finished reads, nine of them on that node, and six cancelled ones.
So fields were gathered more than twice over. We suspect hedges, but did not trace it.

`whole-fields/one_disk.py` also ran on one capped VM, until our time was up. It agrees with the model of such a disk.

| Seconds when skipping, and when choosing | One field | 8 consecutive | 32 |
| --- | --- | --- | --- |
| 64 steps | 4.8, 0.32 | 13.7, 6.0 | 43, 11 |
| 340 steps | 4.7, 1.4 | 13.5, not run | Not run |

Not run again: the mix at 150,000 an hour and above, a slow node, and whole fields from a full stripe.

## Three sites and 12 nodes

50,000 requests an hour, with 60 ms, 0.1% loss and MTU 1500. Nodes had two cores, and each site's one gateway three.

| Commit | Load | Point p50 | p99 |
| --- | --- | --- | --- |
| 5a6c5d5, the release | The mix and ingest, 90 s | 0.154 | 0.385, 1.12, 6.3 |
| | Points alone, 25 s | 0.123 | 0.207 |
| 31f64ba | The mix and ingest, 90 s | 0.139 | 0.507, 3.2, 6.9 |
| | The mix under a profiler, 45 s | 0.123 | 0.286, 2.6, 9.2 |
| | Points alone, 25 s | 0.111 | 0.193 |
| d41aa09 | The mix and ingest, 60 s | 0.116 | 0.361, 1.5, 3.2 |
| | Points alone, 20 s | 0.105 | 0.176 |

At 31f64ba one field from another site took 90 ms on a quiet lake, and the whole point 111. The far site took 17 ms, as it read etcd and only
then called its nodes. So the hops within sites, and not the data, used most of the 25 ms that the target leaves above the link.

| 3c3a17e, on VMs of four cores | Point p50 | p99 |
| --- | --- | --- |
| The mix and ingest, 120 s | 0.090 | 0.332, 1.24, 5.7 |
| Points alone, 40 s | 0.085 | 0.140 |

So points just meet their aim alone, and miss it beside basins, with no gateway over 36% busy. We take the cause to be a gateway's one narrow link, but did not trace it.

## Ingest of 100 MB fields

At 9f24d01, 32 writers on four VMs saved 770 MB/s on 14 nodes, beside the mix (p99 0.155, 3.8, 9.2). We had expected 2 GB/s, since no
processor was half busy. But nodes take in 4.3 bytes for each one saved, and were receiving 222 MB/s each, of the 280 that plain TCP gets there.

| a10d337, 29 nodes, second half of the run | MB/s | Into each node | The mix's p99 |
| --- | --- | --- | --- |
| 63 writers, 90 s; by a slip one of eight machines sent neither fields nor requests | 1,240 | 193 | 0.28, 1.05, 3.2 |
| 112 writers, 100 s | 1,460 | 248 | 0.24, 2.4, 6.7 |

Plain TCP then gave the same 29 VMs 280 MB/s each. The second run began at 2.0 GB/s, and fell as sealing began to send its shards. By the nodes' counters each
byte was sealed 1.2 to 1.5 times in these three runs, which was [the closing order to seal](sealing.md#sealed-twice). A step took 6 s at the median, as the writers sent all that they could.

## 300 nodes

A rehearsal of f93b87b on 18 VMs, with undelayed links, held 300,000 an hour for 30 s at a p99 of 0.32, 1.0 and 4.1.

Commit 6d48f9d ran on 40 VMs, the most that could be had, over the delayed links. Every VM had seven or eight nodes and a gateway, so that all of their
narrow links were used. The [earlier trial](earlier-capacity.md#on-separate-machines) gave gateways and analysts VMs of their own, so the two are not alike.

| An hour | Requests | Point p50 | p99 | Writers behind, at most |
| --- | --- | --- | --- | --- |
| 50,000 | 844 | 0.110 | 0.22, 1.03, 3.4 | 2.8 |
| 500,000 | 8,341 | 0.166 | 0.54, 3.8, 17 | 3.5 |
| 500,000, 31 s before a VM is destroyed | 4,325 | 0.157 | 0.46, 1.8, 8.6 | 5.6 |
| The minute after | 8,386 | 0.189 | 0.89, 5.7, 13 | 18 |
| Its first 10 s | 1,417 | 0.256 | 3.3, 6.1, 9.0 | 12 |
| The last 19 s | 2,648 | 0.167 | 0.45, 3.2, 9.4 | 13 |

Nothing was refused. The VMs were about half busy, and the worst lost over a third of its time to other tenants. A request made 31 calls to nodes.
A simulation's first step took up to 2.2 s, which is most of the first row's lag. Three things in the logs were not followed up:

- Some nodes stopped a clean-up as "unusually large", after the lake's own rebalancing had moved shards off them. They held only about 30 MB each.
- Several gateways logged "Fatal error on SSL protocol", on connections that were already closed.
- A repair was refused because its node had another shard of that stripe. All were complete 37 s after the loss.

## Power loss

The first run was of commit 54962c7, for 180 s with `--seed 7`. Each of three sites had four nodes, two gateways and three etcd members on six VMs.
There were 13 cuts: nine of one machine, three of a site, and one of all. It made 19,449 calls and saved 2,965 steps, and it failed.
The sites' links were not delayed, but the workload's machine was 60 ms from two of them. Logs were not kept across cuts.

The judge found nothing against the five promises or progress, and 309 findings under three rules for freeing space: dead bytes, dead pages, and volumes that outlive their fields.
The lake ran with the default timers, under which `aside/` is kept three days and an abandoned volume an hour. A local run with `--default-timers` skips those rules,
but the `census` command for remote lakes cannot. The dead fields were in 162 files in `aside/` (2.1 MB), 66 volume files with nothing else (0.5 MB), and 54 with live fields too (1.6 MB).
That fits the timers, but we did not wait to see them go. Next time, give the lake the short timers.

Large fields were few: the nodes counted three deposits since their last restarts, and 54 reads of such fields were checked.

The second run, of 58a00e8 with the short timers, passed every rule, those on space too. It took 180 s with `--seed 7`, and had 18,476 calls, 2,723 steps and 12 disks.
Each site was one VM of eight cores, with no delay between them. The draw cut one site nine times, another seven, and the third never; each was started again after 2 s.
The census came 130 to 150 s after the sweep. No log held a traceback. That supports blaming the timers, but the first run's layout and cuts were not repeated.

### Three machines a site

Each site had three VMs of eight cores. Each VM held two nodes and an etcd member, and two of the three a gateway. A tenth held the clients, with 12 analysts. There was TLS, the short timers, and no delay between sites.
In 220 s there were 11 cuts: six of one machine, one of two machines at different sites, one of each site, and one of all nine. Processes were started again after 3 to 8 s.
The machines of one cut went down in turn, about 0.5 s apart, so no site lost all its power in the same instant.

| Commit | Seed | Calls | Steps | Fields | Events | Disks | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 89047fdf | 3250 | 29,472 | 6,850 | 388,007 | 18,857 | 18 | Passed |
| 0833147f | 3251 | 27,843 | 6,521 | 337,917 | 18,936 | 18 | Passed |

Both runs had the same cuts. The census came 120 to 135 s after the sweep. No log held a traceback. A remote run counts as one endless fault, so it judges no rule that needs calm.

## The catalog

The forecast shape ran at a10d337 and the climate shape at 370ddec. A first try of that one failed when a gateway's port was in use: these VMs give outgoing
connections ports from the range that a local cluster draws on.

## 300 nodes in the true-size layout

Commit de88362 ran on 39 VMs of eight cores. Each site had 13, each with a gateway and seven or eight nodes on one disk, so stripes were 9+3. The links had a 60 ms round trip, 0.1% loss and MTU 9000.
The archive was 30 years at nside 32, and `cubelake bench evict` kept it cold. Fifteen generators ran `bench mix --ingest 40` with one running simulation, and checked every answer. None was wrong.
They had 100 or 300 identities and not 2,000, because a site issued only about 25 tokens a second: each takes two log entries, for which 13 gateways raced.

At 50,000 an hour, over 1,282 requests, p50 was 0.13, 0.58 and 2.9 s, and p99 0.24, 1.6 and 6.0. The network explains most of the basins: [plain TCP](earlier-capacity.md) needed 0.42 and 3.2 s for their last hop on such VMs,
though we did not repeat that here. A request made over 100 calls to nodes. Eight nodes that load through one disk measure as slow, so we think that their stripes had turned.

At 500,000 an hour, one VM after another failed. These are p99 in seconds, by the 10 s in which a request was due.

| From | What happened | Point | Small | Full | A step |
| --- | --- | --- | --- | --- | --- |
| 0 to 30 s | Nothing | 0.33 to 0.46 | 1.5 to 2.2 | 3.5 to 7.2 | 0.4 to 2.1 |
| 40 s | A janitor's VM is paused for 10 s | 0.71 | 1.9 | 4.8 | 4.1 |
| 60 and 70 s | An etcd member's VM is cut off for 10 s | 2.8, 1.5 | 3.1, 2.3 | 5.5, 5.0 | 4.2, 9.5 |
| 90 s on | A VM at the running simulation's site loses power for 8 s | Unanswered | Unanswered | Unanswered | Up to 90 |

**That site collapsed, and stayed so for the remaining 80 s, though the VM was back after 10.** Two fifths of the run's requests were never answered. A VM at another site was destroyed meanwhile, which the collapse hid.
The site's busiest nodes used a whole core each. A lost VM has a shard of nearly every stripe, and each is rebuilt by nine calls from Python. Nodes took on hundreds of rebuilds, answered heartbeats late,
and passed for down, so that their own shards had to be rebuilt too. The gateways shed nothing, since they judge by their own queues and those were short.

A node now runs at most eight small rebuilds at once for points, and eight for areas. With that, on the same lake and with the same power cut, every request was answered or refused, and 2% were refused.
But the median was 4.2 s, requests that were due just after the cut waited up to 71 s, and the site again recovered only when the load ended. **So this is still open.** That was one run. In it, three nodes of 100 had queues of 49 to 72 s, and about ten more of over 10 s.
Routing gives a lost shard's work to whichever node can take the most of it, at the price of an ordinary read, so we think that a few nodes got nearly all rebuilds and hedges.
Routing should price a rebuild as one, a site should refuse by how far behind its nodes are, and a rebuild should take one call to each node for all of a request's stripes.

Later reading, with no new run, suggests that the catalog's log had no part in it: the rest of the site kept running, so nothing doubted the store. A stripe whose shard is on the lost VM costs one call from the gateway and eight between nodes, which nodes pay for at both ends.
With one stripe in 13 there, that is (12 + 17) / 13, or 2.2 times the nodes' work on calls. Each of 13 gateways also picks its own straggler to go round, so a busy site may rebuild several live nodes' shards at once.
[Refusing by the nodes' backlog](bugs/402-no-recovery-from-overload.md) has been built since. Routing still prices a rebuild as an ordinary read.

Not run: 100 MB fields at 40 MB/s a node beside the mix.
