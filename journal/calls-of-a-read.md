# What a read costs the gateways, and the table at true size

## The problem

Gateways took 47 ms a request in the true-size mix, where the whole lake may take 30. Over real TCP at 500,000 an hour, two gateways a site ran at 93 to 97% of their one core.

## The roofline

An average request moves 11 MB through gateways, at about 0.5 ms a MB for the cipher and the socket, which is 5 ms. A point needs 17 calls, at 0.3 ms on a gateway's side, which is 5 more.
So the floor of this design is about 10 ms, before any planning. We are at four times that.

A warm point took 21 ms, in 15,000 calls of functions. A sampled profile is flat: calls to nodes 27%, planning 12%, judging 10%, choosing nodes 7%, asking siblings 7% and finding the cell 4%.
Over real TCP at 100,000 an hour, ingest is about a fifth of a gateway's time. Half of a full basin's cost is moving its bytes.

## Each change

Pairs are two lakes side by side on an 8-core AMD EPYC VM, with `benchmarks/overload.py`.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| A short answer's stripes are ordered by node. A small basin's calls, where stripes were turned | 62 | 36 | Kept |
| Calls are sent without a task each. A point's ms in gateways, four pairs | 31.5, 23.7, 22.9, 23.6 | 30.8, 22.8, 21.9, 22.9 | Kept. We had hoped for 8% |
| Batches of 4 MiB for long answers. A full basin's ms in gateways, idling included | 750, 712, 695 | 771, 644, 687 | Dropped: the wait was the same, and it doubles what is read ahead |
| Huge pages for the heaps. A point's ms, one run after the other | 19.7, 20.8 | 20.7, 19.7, 19.6 | Dropped |
| [Standard TLS](tls-on-the-loop.md#standard-tls-tried-again). The mix's ms | 32 | 39 | Dropped |

What is left is a percent here and there. A large gain needs fewer calls for each series, or a read path outside the interpreter.

## Over real TCP

`benchmarks/long_links/trial.sh` with `GATEWAYS=4`, nside 32, cold, on a 32-vCPU AMD EPYC VM that ran nothing else. Commit fdd535b alternated three times with the release,
which had only `piece_scale` added (5dacf7c). Each run began just after a start, so nodes were scrubbing. No answer was wrong or partial.

| Each run at 50,000 an hour | The release, 30 s | Now, 50 s |
| --- | --- | --- |
| Points' p99, s | 0.29, 0.51, 0.64 | 0.123, 0.138, 0.141 |
| Small basins' | 0.66, 0.81, 0.87 | 0.52, 0.56, 0.52 |
| Full basins' | 1.10, 1.19, 1.20 | 1.07, 1.24, 1.03 |
| Ms a request: gateways | 86, 110, 115 | 96, 108, 112 |
| Nodes | 219, 271, 277 | 110, 121, 125 |
| etcd | 23, 27, 29 | 33, 35, 37 |

At that rate the CPU is mostly ingest, upkeep and heartbeats. Three further runs of 50 s at 500,000 an hour **overloaded the lake**. It refused 11, 6 and 6% of points and a third of basins,
and the median point took 0.7 to 0.9 s. A request took 46 to 49 ms in gateways, 52 to 58 in nodes and 8 to 10 in etcd. Steps of ingest fell up to 38 s behind.
The VM waited 45 to 177 s for its host in those runs, and all twelve nodes share one disk, which is asked for about 1.4 GB/s. We did not find which of those is the limit.
With two gateways a site and warm reads (0eff565, 30 s), 1% of points were refused, and the gateways were the limit.

## A silent node

A read's hedge waited in proportion to the reads in flight at its node, and at a silent node those pile up. A point now goes by its own cost while the node answers nothing.
Three such looks mark the node, and hedges round a marked node need no budget. In `benchmarks/under_load.py silence` at 150,000 an hour on eight cores, the longest point
beside a silent node fell from 2.1 s to 0.34 in one run, and **0.59** in another, in which it was 0.30 with no fault. It was not run at 500,000.

## 99,000 regions

| One run each of `benchmarks/neighbours.py`, where a point alone has a p99 of 74 ms | p99, ms | Gateway, GB | With its children |
| --- | --- | --- | --- |
| Before | 375 | 1.31 | 2.72 |
| 40,000 segments in a call, not 200,000 | 235 | 0.88 | 2.43 |
| Outlines cut 50,000 steps at a time, and no cycles left by failed calls; two runs | 225, 256 | 0.78, 0.65 | 1.92, 1.75 |
| On fdd535b, with the nodes' own changes; two runs | 146, 136 | 0.93, 0.82 | **2.02**, 1.87 |

Cutting in parts took the child from 930 to 517 MB, with the same bits. A tangled outline still takes 2.2 GB before it is refused, and a point's p99 beside 2,000 subscribers is still 197 ms.
