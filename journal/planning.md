# Planning a request whose dates are new

## The problem

Plans, verdicts and addresses were each kept for a repeated request. In the true-size layout no request repeats: each starts on another date, and
one simulation grows. Volumes also close at 32 steps now, so a request has 2,740 slices, and Python ran for each. A plan listed every
time of every series to test it against the request, and the judge listed them again, up to three times for each kind of series.

## What was changed

Each figure is the CPU for the main job's three sites together, in one process with its caches emptied before each part (medians of 200, on a busy
32-vCPU AMD EPYC VM). Parsing, which did not change, took 0.43 ms in the first run and 0.36 in the second, so about a sixth of each gain is the machine's.

| Change | Closed dates, ms | To the newest step, ms |
| --- | --- | --- |
| The judge proves an evenly spaced series whole from its ends (`query/completeness/unbroken.py`) | 5.7 to 1.8 | 8.0 to 2.0 |
| The planner takes such a series by its ends (`Request.takes_all`) | 3.9 to 2.9 | 5.8 to 3.6 |
| Volumes' stripes and sizes are arrays beside the catalog (`catalog/state/whereabouts.py`). The cache of addresses is deleted | 0.5 after. Not timed before | The same |
| Under `all`, a run's other variables are looked at only if their streams reach further. One site with 5,000 variables, warm | | 5.6 to 1.1 |

The last row's control, with dates given, went from 0.49 to 0.26 ms in the same two runs, so up to half of that gain may be noise.

The short ways only ever say that all is there. Whatever they cannot prove goes the long way, which alone decides what is missing.
`tests/query/test_unbroken.py` compares the two on drawn series that begin, end or break one step from where they are asked. They agreed on 30,000.

## What was not done

- **New dates still cost more than repeated ones**, by the 5 ms that planning and judging now take. In a profile of the mix that is 12% of a gateway.
  No part of it is above 1.2%. A further cache, of the half of a plan that needs no dates, would save an estimated 1% of the lake's CPU, so it was not built.
- **The caches of plans and verdicts stay.** They earn nothing in the mix, but a repeated request for 1,000 series needs them, and a reduction's first round is guessed from them.
- **A sheet's 32 slices still travel apart.** They are 44 kB a site, and a volume's positions in a stripe are 8,192 apart, so joining them needs a new form of call. No profile showed them.

## The lake's CPU

Commit cc86f82 alternated with the release three times on an otherwise idle 32-vCPU Zen 3 VM, with every answer checked. Each had three sites of two gateways, four nodes and
three etcd members, with TLS and undelayed links, at nside 32.

```sh
cubelake up lake --detach --nodes 4 --tls --catalog etcd && cubelake bench load lake --nside 32
cubelake bench mix lake --rate 200000 --seconds 15 --ingest 40 --seed N
```

| Each run | The release | Now |
| --- | --- | --- |
| The lake's ms a request (the aim is 30) | 254, 213, 253 | **166, 133, 142** |
| Gateways | 58, 49, 56 | 55, 45, 47 |
| Nodes | 188, 157, 189 | 102, 80, 88 |
| etcd and its supervisors | 7.9, 7.0, 7.9 | 8.6, 7.7, 7.6 |
| Points' p50, s | 1.5, 0.27, 0.59 | 0.062, 0.042, 0.050 |
| Points' p99 | 5.5, 1.2, 2.1 | 0.32, 0.16, 0.26 |
| Small basins' p99, of about 85 | 1.0, 1.5, 0.73 | **3.0**, 0.43, 0.22 |
| Calls to nodes a request | 15, 13, 14 | 20, 18, 19 |

We expected planning to be the bottleneck. It was about a tenth of the lake's CPU. The nodes' gain is from [cubes](cubes.md), and the gateways gained little: we think that further calls used up what planning saved.

**The floor.** With almost no requests, that lake takes 1.9 cores for ingest, sealing, the scrub after a start, heartbeats and etcd: gateways 0.53, nodes 1.05 and etcd 0.34.
That alone is 35 ms a request at this rate, and 14 at 500,000 an hour. A request then makes about 24 calls, counting those between gateways. At [0.34 ms](read-cost.md#what-a-wake-up-costs)
on each side of an empty call they are 16 ms, and relaying under TLS is up to 11. So this design's floor is about 40 ms at the higher rate, before any value is decoded.

| Where the rest goes (busy, embedded catalog) | Kernel | Interpreter | The codec |
| --- | --- | --- | --- |
| Gateways | 16% | 58% | |
| Nodes | 40%, about half of it in waking threads | 37% | 8% |

On nodes, the long way of reading takes five times the Python that the short way does. A call that names one unsealed volume takes it for its stripes too.
Reaching 30 ms would take fewer calls a request, and calls that are served outside the interpreter.

## On four cores

Commit d28848f and the release ran side by side on that kind of VM, each held to four cores, once for 15 s at each rate. A third lake was starting meanwhile, and was under load by the last rate.

| Requests an hour. p99 of points, small and full basins in s | The release | Now |
| --- | --- | --- |
| 50,000 | 1.4, 1.5, 5.1 | 0.31, 0.51, 1.5 |
| 75,000 | 7.0, 3.8, 11 | 0.39, 0.76, 1.0 |
| 100,000 | Not all answered | 0.56, 0.89, 1.4 |
| 150,000 | Not all answered | Not all answered |

A rate counts as held within 1, 2 and 10 s. The floor above would allow about 280,000.

## Over real TCP

The table is not met, and neither trial shows what a lake with enough cores would do. Both are of commit d28848f, by `benchmarks/long_links/trial.sh`.

- **50,000 an hour** ran on a VM of eight cores, whose load average was over 20. Full basins were 2% of the requests, to get enough of them.
  Over two runs of 400 s, p50 was 0.20, 0.45 and 2.1 s and p99 0.83, 2.1 and 5.7, of 9,957, 1,046 and 227 requests. None was missed. Ingest's p99 was 16 s.
- **500,000 an hour** ran for 160 s on the VM of 32 cores. Of 22,085 requests, 308 were refused and 18,276 had no answer 30 s after the end. None was wrong.
  By our mistake the trial on four cores overlapped its first 85 s. Ingest recovered once that had ended, **but requests did not**, and we do not know why.
  By the figures above, each of the six gateways would need over 0.8 of its one core at this rate, before the cost of long links.
  A second try, with four gateways a site, gave no figures, since a generator was not ready in time.

A later trial on ba84984 asked whether an overload lasts. Three sites with TLS and etcd shared eight cores with the clients, without long links, and requests were for 29,000 fields.
At 1,000,000 an hour for 25 s, 82% got no answer, and the generator itself ran up to 39 s late. Afterwards, at 30,000 an hour, none was missed and a point's p99 was 0.22 s, against 0.23 before.
So the lake recovers once the load falls. It refused none of those requests, though, where it should shed them quickly.
