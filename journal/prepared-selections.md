# Prepared selections, and one round of siblings

**The aim was a third of 238e1e2e's CPU for a point, and half for the mix. On a quiet machine a point took 0.90, and the mix 0.98.** Planning and judging a request with new dates now cost half
as much in a running gateway, but they were under a third of its work.

## The problem

Plans and verdicts were kept for equal dates, and any new step dropped them. In the true-size mix each request has other dates and one simulation runs,
so neither cache ever hit. The entry site also asked its sibling gateways twice: for the token, and for the snapshot.

## What is kept, and what ends it

| Part | Where | Lasts until |
| --- | --- | --- |
| The variables that the keys select | `planning/selection.py` | The site gains or forgets a variable, or a run changes owner or is published |
| Their groups of streams, ends, schedules and runs | `planning/prepared.py` | One of their own streams or schedules changes. It is then worked out again from the kept variables, and counts as `extended` |
| The plan | `planning/plans.py` | Other dates are asked for |
| How the series were sorted and found whole | `query/completeness/proof.py` | Results come in another shape. New dates and new steps keep the shape |

A selection is built from `Request.keys_only()`, which has stand-ins for dates, so it cannot come to depend on them. Every request goes through these parts,
and one that is new only builds them first. A track is clipped by decoding its two outer extents. Sites and the judge each keep about 32 MB at most.

A proof needs no invalidation, since it is matched against what the sites have just said. It only ever says that all is there. **There is none** for listings, joins,
several timespans, silent sites, copies of a part of a series, declared members under `all`, or dates with expired or hidden steps. Those are judged in full unless their dates repeat.
So is a selection whose dates reach other streams each time.

**Routes are not kept.** They depend on the cell and on the disks' health. The catalog's index has each volume's address in its stripe ready, and sealing and repair update that,
so they end nothing. A stripe goes straight to its shard's disk, and only copies go through the set cover.

## One round of siblings

The token's round begins after the request has arrived, so it is as good for the snapshot. Two things were not obvious.

- The catalog must be pinned before the round, or the janitor could free what the snapshot shows.
- A result is trusted about [moved steps](../src/cubelake/gateway/coordinator/moves.py) by what the gateway knew before its site caught up. That is now noted on arrival, and not when the site is asked.

A second read of the site, a read with `as_of`, and a gateway that has come to doubt its catalog all ask again.

## Each change by itself

The gateways' ms for a cold point, by `benchmarks/read_cpu.py OLD NEW --cases point --seconds 6`, at nside 16 with TLS, etcd, and two gateways and four nodes a site.
The VM had 32 vCPUs and a load of 40 to 100, so only the ratios count, and a difference under 0.05 is noise. Other changes landed between the rows.

| | Three rounds | 238e1e2e, in turn with it | Ratio of medians |
| --- | --- | --- | --- |
| Before, with calendars, holders and nodes of several disks (d68e6231) | 24.4, 24.7, 26.3 | 21.8, 24.2, 22.5 | 1.10 |
| Prepared selections and proofs | 20.8, 19.1, 21.2 | 22.4, 22.6, 20.0 | 0.93 |
| One round, and no comparing of results that tell of no attempts or orders | 19.2, 19.8, 18.6 | 21.0, 20.1, 20.2 | 0.95 |
| Stripes go straight to their disks | 15.8, 17.5, 17.2 | 19.9, 20.2, 19.2 | 0.86 |
| Siblings without a task each, and one point placed without arrays | 17.0, 17.9, 18.6 | 19.3, 20.8, 22.0 | 0.86 |
| The same, ten minutes later | 17.7, 19.5, 18.0 | 22.5, 22.8, 22.7 | 0.79 |
| With the heaps collapsed into huge pages. Dropped | 20.6, 16.6, 16.9 | 22.2, 20.7, 20.8 | 0.81 |

One round takes a point from four rounds to three, which a test counts. The prototype gained 1.6 ms by it, and we could not show that.

`prepared-selections/shapes.py` plans and judges at one site in a warm process. Two runs each, in ms:

| Before; now | Never repeated | New dates |
| --- | --- | --- |
| 8 series | 1.73, 0.73; 1.13, 0.72 | 2.33, 0.69; 0.27, 0.16 |
| 2,500 series | 72, 70; 49, 66 | 71, 58; 9.5, 12 |
| Noon out of hourly output | 2.8, 2.1; 2.0, 1.7 | 2.3, 2.0; 1.0, 0.9 |
| 1,000 short streams | 144, 123; 116, 115 | 131, 130; 117, 127 |

## Where it ended

Commit 089aa051, in turn with 238e1e2e on a quiet machine of 32 vCPUs, by `benchmarks/read_cpu.py` with 6 s a case and nodes of one disk.
The figures are ms of the lake's CPU for a request, without ingest and upkeep. The busy VM had made the gain look larger.

| Three runs | 238e1e2e | 089aa051 | Ratio of medians |
| --- | --- | --- | --- |
| A point | 41.9, 45.2, 51.3 | 40.8, 40.9, 46.0 | 0.90 |
| Its gateways. Its nodes took about 23 in both | 20.8, 21.3, 23.1 | 16.1, 17.1, 16.5 | 0.77 |
| A small basin | 237, 217, 251 | 233, 234, 208 | 0.98 |
| A full basin | 1,463, 1,323, 1,630 | 1,306, 1,378, 1,281 | 0.89 |
| The mix, with 56 to 59% of its plans prepared | 58.4, 63.0, 63.7 | 61.6, 61.9, 56.7 | 0.98 |
| Points that never repeat a selection | 48.6, 53.0, 52.7 | 52.2, 48.8, 46.6 | 0.93 |

Only the gateways' two ranges do not overlap. [The next entry](cost-of-a-point.md) accounts for the rest.

## The roofline, and what is left

A point makes the gateways send or receive 45 messages: 23 with disks, 12 with siblings, 8 between sites and 2 with the client. The table shares out 18 ms
by a profile of 7,000 samples of CPU time, less an estimate of the heartbeats' share of messages.

| Part | ms |
| --- | --- |
| Messages: the loop, the kernel, TLS, framing and dispatch, at 0.16 ms each | 7.0 |
| Clipping the selection at three sites | 2.4 |
| Each disk's call: its holders, hedging and pace | 1.6 |
| HTTP, the token, admission and three lines of log | 1.5 |
| Addresses and routes | 1.0 |
| Siblings, beyond their messages | 0.7 |
| The cell, three times | 0.7 |
| The proof | 0.6 |
| Parsing | 0.6 |
| Site streams, histories and the rest | 1.9 |

Messages, HTTP and siblings are 9 ms, or about 0.45 of 238e1e2e. **So a third cannot be reached with this many messages**, whatever is prepared.
It takes fewer calls: one for a machine and not one for each disk, and one gateway a site or a lease.
Bundling the disks' calls into one message is not enough. We expected 2.7 ms from it, and the gateways' ratio stayed at 0.70.

**Wrong guesses.** We expected the warm figures to carry over. A plan and a proof take 0.2 ms in a loop and 1.4 in a gateway that has just woken, where
even a scan of 80 kB of expiries took 0.05 ms. The cost goes by how much distinct code and memory a request touches. A sampler that reads the process from outside also misled us:
on a busy machine it gave each write to a socket twice its share.

**Not built.** A plan for the widest dates could be kept with its routes, and clipped as a whole. The rows must be numbered afresh for the client, so from the profile we put its gain
at 1.4 ms, or 3% of the lake's CPU, and less beside a running simulation. It would be a second way to plan.

## The tests

`tests/gateway/test_prepared.py` makes every kind of change to two catalogs, and compares each kept answer with a fresh one. `tests/query/test_proofs.py` tries
one lake's proofs on other lakes. `prepared-selections/mutate.py` takes out 24 conditions in turn, and the tests fail each time.

At first they missed eight of the first 17. They lacked a second private run in one project, a schedule that changes with no stream, a forgotten side stream, a log that
went another way, and series that differ in only one of keys, times and schedule. One condition was also missing in the source: forgetting a variable left stale suggestions in kept plans.
