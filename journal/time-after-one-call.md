# Where the time goes after the one call for each machine

## The question

With one call to each machine and no neighbours' chunks, and the new rules for overload, what does the lake refuse at 500,000 requests an hour beside the released build, and where does the time go now?
[The first table](where-the-time-goes.md) was taken before those changes, and its builds were not alternated. Only separate machines can answer this, so we use the same 63.

## The answer

**At 500,000 an hour the new build refused 0.02%, 7.7% and 0.7% of requests. The released one, in the runs between, refused 9.2% and 4.7%.** The ranges overlap, and the new build's worst run was worse for basins than either released run. No answer was wrong.
**No run was within the design's table.** A typical point took 1.8 times the limit at 50,000 an hour. At 500,000 it took 3.4, 11 and 6.3 times, where the released build took 8.9 and 13.

The machines still mostly waited: a point's last machine computed and read for 3 to 10 ms, and the mean node used 0.5 to 0.6 of its four cores.
**Most points still wait for a neighbour's chunk, and now in a second call.** The cause is a few stripes whose shards are too small to get an apron. The rest of the wait is mostly in links and event loops, and hosts stole over half of some machines' cores.

## The method

The lake, the links, the load and the commands are those of [the first table](where-the-time-goes.md#the-lake), on 63 other VMs of the same size. The new build is 9b2069f0, so it lacks the later change to rebuilds (7dc314e5). The released one is the released path with timings (6e42c573).
Before each run but the second, the store was emptied, and the build that was to run loaded and sealed its own lake. Each run had a fresh seed and `--lead-in 100 --patience 20`. "Page cache: warm" in a report only means that the generators did not evict. The storage machines did.

**The limit** is one round trip of 60 ms between sites, two calls of 3.5 ms within one, a typical machine's computing and disk, and the answer's bytes at 200 MB/s. The 3.5 and the 200 are the first table's, and were not measured again.
The links are tunnels that use the VMs' own cores, and VMs' processors may differ twofold. **The hosts stole up to 2.5 of a VM's four cores, and not the same in each run,** so five runs cannot give the size of the gain.

## The runs

They are in their order, and none is left out. Each number links to the run's whole table. A refusal counts as an endless wait in the percentiles. The first run lasted 60 s, and the others 45.

| Run | Build | An hour | Refused | Of points, small, full basins | p50, s: point, small, full | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | | | | | 0.07, 0.16, 0.73 | |
| Allowed | | 50,000 | | | | 0.15, 0.4, 1 |
| [1](time-after-one-call/1-new-50k.txt) | New | 50,000 | 0 of 838 | | 0.13, 0.45, 1.5 | 0.27, 1.2, 3.0 |
| Allowed | | 500,000 | | | | 0.25, 0.6, 2 |
| [2](time-after-one-call/2-new-500k.txt) | New, on run 1's lake | 500,000 | **1** of 6,226 | 0, 0, 1.4% | 0.24, 0.60, 2.3 | 1.1, 3.9, refused |
| [3](time-after-one-call/3-released-500k.txt) | Released | 500,000 | **566** of 6,183 | 8.8, 12, 16% | 0.68, 1.3, 4.8 | refused |
| [4](time-after-one-call/4-new-500k.txt) | New | 500,000 | **479** of 6,247 | 5.5, 27, 41% | 0.86, 2.6, 12 | refused |
| [5](time-after-one-call/5-released-500k.txt) | Released | 500,000 | **288** of 6,154 | 4.2, 9.1, 4.8% | 0.91, 2.2, 6.2 | refused |
| [6](time-after-one-call/6-new-500k.txt) | New, with a log of second calls | 500,000 | **45** of 6,344 | 0.4, 4.0, 2.9% | 0.45, 1.1, 3.5 | 1.7, refused, refused |

At 50,000 an hour little has changed: the first table's released build had 0.14, 0.44 and 1.7 s, and a p99 of 0.30, 0.98 and 4.0.

## A point

These are ms of the right answers, along the site for which each waited longest. Each cell has the mean of the middle fifth, and then that of the slowest 1%.

| Typical / slowest | 1: new, 50,000 | 2: new | 4: new | 6: new | 3: released | 5: released |
| --- | --- | --- | --- | --- | --- | --- |
| **The wait** | **129 / 324** | **239 / 1,319** | **830 / 3,081** | **449 / 1,772** | **625 / 4,425** | **885 / 4,106** |
| Over the limit | 1.8 / 4.6 | 3.4 / 19 | 11 / 42 | 6.3 / 25 | 8.9 / 63 | 13 / 59 |
| The client, and its link | 18 / 80 | 29 / 212 | 85 / 297 | 49 / 315 | 58 / 70 | 91 / 392 |
| Asking the entry's siblings first | 0 | 0 | 0 / 17 | 0 | 77 / 152 | 163 / 197 |
| Admission | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 3 / 3,639 | 1 / 2,280 |
| The link, and the far gateway's loop | 65 / 91 | 68 / 123 | 101 / 125 | 76 / 87 | 89 / 65 | 135 / 153 |
| Waiting for that site's siblings | 1 / 7 | 15 / 264 | 91 / 202 | 31 / 119 | 132 / 43 | 207 / 143 |
| **That site's reading** | **38 / 111** | **111 / 565** | **500 / 2,107** | **269 / 1,067** | **211 / 245** | **201 / 715** |
| - queueing and routing | 3 / 20 | 21 / 175 | 124 / 384 | 45 / 121 | 39 / 32 | 42 / 265 |
| - until half of its machines were done | 10 / 38 | 26 / 118 | 117 / 289 | 60 / 182 | 78 / 93 | 92 / 205 |
| - until 90% were | 35 / 92 | 90 / 390 | 376 / 1,717 | 224 / 943 | 172 / 213 | 159 / 450 |
| - until the last was | 35 / 92 | 90 / 390 | 376 / 1,723 | 224 / 946 | 172 / 213 | 159 / 450 |

A point calls so few machines at a site that 90% of them is the last. The tail lies between the half and the last, and is about 70% of the new build's time at the nodes.
**The sure gains are before the read, and not in it:** the two rounds of siblings cost a typical point 15 to 91 ms where they cost 209 and 370, and nothing waits seconds for admission. The new build reads during the round, so its figure is only what the read did not hide.

| A machine's time, typical / slowest | 1 | 2 | 4 | 6 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Up to the 90%: computing | 1.4 / 1.3 | 1.3 / 1.4 | 1.4 / 2.1 | 1.6 / 1.7 | 0.4 / 0.4 | 0.4 / 0.5 |
| - on disk | 1.2 / 1.1 | 1.3 / 1.5 | 3.4 / 6.5 | 2.1 / 2.7 | 1.8 / 1.2 | 1.2 / 1.4 |
| - sending, with the loops at both ends | 6 / 30 | 18 / 105 | 75 / 167 | 35 / 71 | 53 / 63 | 75 / 83 |
| - waiting for other machines' bytes | 3 / 4 | 8 / 15 | 32 / 162 | 23 / 113 | 35 / 50 | 23 / 102 |
| - waiting for its own threads | 1 / 2 | 4 / 10 | 22 / 73 | 15 / 63 | 9 / 8 | 7 / 21 |
| The last machine: computing and on disk | 3 / 4 | 4 / 4 | 10 / 16 | 7 / 8 | 4 / 3 | 3 / 2 |
| - sending | 8 / 32 | 23 / 131 | 106 / 269 | 51 / 116 | 67 / 82 | 86 / 125 |
| - **waiting for other machines' bytes** | 9 / 13 | 23 / 34 | 90 / 608 | 66 / 322 | 74 / 100 | 49 / 186 |
| - waiting for its own threads | 2 / 4 | 9 / 18 | 49 / 237 | 36 / 156 | 22 / 22 | 16 / 54 |
| - **not yet asked** | 13 / 40 | 32 / 203 | 122 / 592 | 64 / 344 | 5 / 7 | 5 / 84 |

## The new bottleneck: a second call for small stripes

In 69 to 76% of the new build's points, the last machine still waited for another's bytes. Under the released build it was 74 and 75%. But now that machine is asked late, after [the one call](one-call-a-machine.md) has left some slices. So three calls follow each other where two did.
The two bold rows are 56 to 63% of the typical last machine's time. A request made 21 to 23 calls to nodes, where the released build made 13 to 14.

In run 6, each gateway logged each such second call, with its stripes. These are the calls that were not for large answers. The run had 5,706 points.

| Site | Requests that needed one | Second calls | Only for stripes with shards under 400 kB | The commonest stripes' shards |
| --- | --- | --- | --- | --- |
| The first | 0 | 0 | | |
| The second | 4,557 | 7,792 | 7,691 | 6 to 11 kB |
| The third, with the running simulation | 4,909 | 12,444 | 12,363 | 40 to 82 kB |

All these stripes had zones, and no join failed. But [a shard gets no apron](zones-and-aprons.md#what-still-asks-a-neighbour) if that would add over an eighth. We read every shard's file of run 4's lake just after loading: 26 of the 608 that needed an apron lacked it, each by that rule, and none at the first site.
A point reads all its stripes and waits for the last, so **one small stripe undoes the aprons of a whole site.** The small grid makes such stripes commoner than at true size, by how much we do not know.

Points whose last machine needed no other had a median of 0.21, 0.71 and 0.37 s in runs 2, 4 and 6, and the others 0.25, 0.88 and 0.48. So we expect that mending this gains about a fifth, and more where it relieves the nodes. It would not reach the table.

## Basins

| Typical, ms: small / full | 1 | 2 | 4 | 6 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| **The wait** | **464 / 1,478** | **615 / 2,325** | **1,930 / 7,257** | **1,091 / 3,475** | **1,172 / 4,215** | **2,044 / 6,043** |
| Over the limit | 2.9 / 2.0 | 3.8 / 3.2 | 12 / 10 | 6.8 / 4.7 | 7.3 / 5.8 | 13 / 8.3 |
| Relaying | 324 / 1,263 | 375 / 2,003 | 1,294 / 6,433 | 711 / 2,915 | 723 / 3,475 | 1,227 / 5,144 |
| - of which the client's connection was full | 230 / 1,065 | 171 / 1,526 | 641 / 2,387 | 278 / 1,718 | 198 / 2,326 | 475 / 2,332 |
| A batch: until half of its machines were done | 38 / 53 | 56 / 67 | 182 / 218 | 109 / 174 | 146 / 136 | 288 / 259 |
| - until 90% were | 64 / 231 | 151 / 225 | 475 / 674 | 320 / 652 | 352 / 408 | 582 / 771 |
| - until the last was | 64 / 231 | 152 / 229 | 479 / 675 | 320 / 658 | 355 / 410 | 589 / 771 |

As before, a basin's time is in the relay and its one connection to the client. Each report has the slowest 1%, which is a single full basin.

## What the machines did

| | 1 | 2 | 4 | 6 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| The mean gateway's machine: cores used, of 4 | 0.4 | 1.3 | 1.3 | 1.3 | 1.2 | 1.3 |
| - stolen cores: the mean, and the most | 0.2, 0.8 | 0.4, 1.3 | 1.1, 2.1 | 0.6, 2.5 | 0.6, 1.8 | 1.1, 2.5 |
| - MB/s out | 9 | 70 | 47 | 65 | 50 | 58 |
| The mean node's machine: cores used | 0.2 | 0.5 | 0.6 | 0.6 | 0.6 | 0.8 |
| - stolen cores: the mean, and the most | 0.2, 1.1 | 0.3, 2.2 | 0.6, 2.4 | 0.6, 2.5 | 0.5, 2.1 | 0.6, 1.8 |
| - MB/s in, which is mostly from other nodes | 0.4 | 2.8 | 3.3 | 3.6 | 6.7 | 13 |
| Stolen from the second site's mean node | 0.3 | 0.4 | 1.1 | 0.7 | 0.8 | 0.7 |

**The new build's best run had the least stolen, and its worst the most.** The fairest pairs by that measure are 6 with 3, which the new build wins, and 4 with 5, which it loses, though its second site was robbed more.
A gateway is one process with one event loop, so its machine's 1.3 cores, with the tunnels', may be near all that it can use. We did not measure the loops' own load.

## Why the last ones were last

| The slowest 1% of points, by the phase that grew most | 1 | 2 | 4 | 6 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Waiting for others: the last machine's helpers | 0 | 3 | 23 | 19 | 0 | 0 |
| The last machine was asked late | 3 | 9 | 15 | 11 | 0 | 1 |
| Waiting for others: the site's siblings, or its queue of reads | 0 | 28 | 14 | 12 | 0 | 2 |
| Waiting for others: the entry's queue | 0 | 0 | 0 | 0 | 52 | 44 |
| A slower machine or link | 3 | 7 | 2 | 2 | 0 | 0 |
| The client, its link, or a late generator | 2 | 9 | 0 | 13 | 0 | 7 |
| More computing, or a slow disk | 0 | 0 | 0 | 0 | 0 | 0 |

- The reports call the second row "a fault: the last machine stood in for another". They cannot tell a stand-in from the second call above, and no fault was caused.
- **Every refusal of the new build was "the nodes of site2 are too busy".** In run 4 one of them, which had lost 2.3 cores, was last in 35 of the 54 slowest points. Two more had lost 2 or more, as had two of that site's four gateways. That site's mean node used only 0.8 cores.

## What follows

1. A small stripe must need no second call. An apron of a few kB costs nothing, whatever its share of the shard. We have not tried that.
2. The gateways' loops still carry the basins' bytes, and sending is the largest part of a typical call's time. That is unchanged from the first table.

## Not done, and not traced

- There was no time for a third released run, or for a run with a paused machine.
- The side load's writers fell 22 s behind even at 50,000 an hour, and 22 to 47 s at 500,000, in both builds. So the sites took less than their 40 fields a second. [Each is serial](where-a-step-waits.md#why-writers-fell-behind-at-50000-an-hour).
- About 20 s after runs 4 and 6, the new build's nodes warned 24 times each that they had kept "unnamed" bytes aside. The other three lakes had no such warning. They were later traced to [a writer that was ended](bugs/3400-a-writer-that-leaves-during-its-commit.md).

## Wrong guesses

- We expected "waiting for other machines" to vanish. We had listed small shards among what still asks a neighbour, but took them for rare. They are 4% of the shards, and are met by most points.
- After run 2 we thought that the refusals had ended. The next run of the same build refused 479.
