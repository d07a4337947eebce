# A gateway's event loop beside a running simulation and ingest

## The problem

[The last profile](a-lean-gateway.md) of a point had no running simulation, no ingest and one analyst. On [63 machines](time-after-tracks.md) the gateways' event loops were the limit.
The aim was to halve their CPU for a point, to about 8 ms, and to find whatever holds a loop for over 5 ms. **The first is missed.** These changes were not timed beside the release on an idle machine. With the noticeboards, a point still makes about 3,850 calls.

## The method

The lake had three sites, each with two gateways and four nodes, with TLS and etcd, at nside 32. [The sampler](cost-of-a-point/sampler.c) also noted each sample's time.
The load was that of `benchmarks/read_cpu.py`, or `cubelake bench mix --ingest 40` with 2,000 identities. The VM had a load of 70 to 140, so only shares and counts mean much.
One gateway died of a segmentation fault while it was being sampled, with no readable frame. We put that down to the sampler, which walks frames from a signal handler, and did not trace it.

## Where a point goes

With a running simulation, a point made about 3,900 Python calls and nine calls to nodes.

| Part | % on one machine | % of the mix on 63 |
| --- | --- | --- |
| The loop itself, TLS, framing and dispatch | 37 | About 48 |
| Locating, routing and noting the calls to nodes | 17 | About 22 |
| Planning, the cell and the history, at three sites | 17 | 6 |
| HTTP, the token, parsing, the log and usage | 13 | 8 |
| Judging | 5 | 2 |
| Site streams, races, rounds and the rest | 11 | About 14 |

**The guess that new steps spoil the kept plans was wrong.** Every plan and verdict was prepared, and preparing again after a step took under 1%. What costs is clipping to each request's own dates, at two sites of three.
By `perf`, 68% is the interpreter, and no function of ours has over 2% but the sockets' reading and writing.

## What holds the loop

| Cause | Each time | Now |
| --- | --- | --- |
| All chores and heartbeats woke on the same beat, twice a second | 11 ms with two gateways a site, and about 22 with eight | Spread over 160 ms while five or more analysts read. An idle gateway keeps its one wake-up |
| The collector, since each answer lay in a cycle with its bytes | 9 to 38 ms, for 12,000 to 16,000 objects. The first build of [the noticeboards](noticeboards.md) left over half of those | 3 to 14 ms, for under 3,000 |
| Applying a step's entry, at every gateway | 3 ms. A gateway that has had no read for half a second applies several together, for up to 19 ms | **Unchanged** |
| The janitor's search for stripes to merge | Up to 20 ms | **Unchanged** |
| A selection's first verdict at a gateway | 8 to 14 ms | **Unchanged** |

**Spreading the chores shows no clear gain, and has a price.** With four gateways a site and 50,000 points an hour, on six shared cores, the loops were busy for at most 23% of any 20 ms of the beat, where they had been for 33%. But they took 785 ms a second in place of 630, since each chore now starts cold.
The points' p99 was 57 ms with it and 73 without in that pair of runs, and 205 and 86 in an earlier pair at a higher load. Each run had only 200 to 300 points. It should be timed on an idle machine, and taken out unless the p99 gains. `SLOTS = 1` in `host/process.py` turns it off.

## What else was cut

None of these was timed by itself. Each figure is the share that the profile had given it.

| Change | Share |
| --- | --- |
| The kernel gives slices their second copies' numbers while it deals them | 2.5% on 63 machines |
| A read that spans two shards is located once, and not three times | Under 1% |
| The revocations are hashed when they change. Each heartbeat had hashed an entry for each of 2,000 analysts | 0.6% |
| Lines go to the log's thread through a plain queue | 0.5% |
| A site takes its counts of rows from the plan | 0.5% |

## What stands in the way

A point sends and receives twenty messages, and those alone take over a third of its time. The rest is spread over a hundred files, at about 4 µs a call on cold caches. Cuts of 1% each would not add up to a half.
So a site that needs more should run more gateways, which [now costs a read nothing](noticeboards.md). Each gateway still took about 80 ms a second here without any read, with eight at a site and five steps a second.

| Idea, not built | Why not |
| --- | --- |
| Gateways wait at a noticeboard, and apply each entry as it comes | It takes the backlog out of a read's way, but adds three calls for each entry at every gateway |
| No line in a far site's log for a quick read | 2%, but a request could no longer be traced through every site |
| An interpreter that was built with profile-guided optimisation | conda-forge's 3.11 took the gateways 17.4 and 17.2 ms, in turn with 15.3 and 19.9. The busy VM could not tell them apart |
| Fewer turns of the loop. A point takes about fourteen | Each waits behind others' work on a full loop. More gateways empty the loops instead |
