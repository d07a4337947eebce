# Flow control: queues, and what could be taken out

## The problem

The release refused by the lateness of its event loop, through four constants, and a second controller shrank read-ahead
by the same signal. At ten times the usual rate for ten seconds it refused seven requests in ten. Fair queueing was written
twice, hedging twice, and decay three times. They are now once each, in `flow/`.

## The rule

A request waits unread in a fair queue, 32 at a time and four for one analyst. The old objection to counting was that
a silent site keeps requests open, so that any count either lets in seconds of work or refuses healthy traffic. A turn
therefore lapses after 0.5 s: a request that takes longer is waiting for a site, and no longer using the gateway. Large
answers queue for their places in the same way. With that, nothing needs the loop's lateness.

The price: lasting overload now means long waits, up to 4,096 requests a gateway, where it meant quick refusals.

## Taking things out

`read-cost/ablate.py` changes one constant and runs a trial of `benchmarks/under_load.py`: 500,000 an hour for 12 s, over
proxied links, with ingest, at nside 32, on commit 959e6de and an otherwise idle 32-vCPU EPYC VM. One run each, so a
difference under a third is noise. Seconds:

| Trial | Change | Points p50, p99 | Small p99 | Full p99 | Verdict |
| --- | --- | --- | --- | --- | --- |
| Greedy analyst | None (and the very first run) | 0.18, 0.39 (1.20) | 0.91 | 1.63 | |
| | No queue for a site's small reads | 0.17, 0.32 | 0.60 | 1.14 | Deleted |
| | No limit on a site's batches | 0.18, 0.39 | 0.64 | 1.42 | Eight was as good as none |
| | Three batches, not eight | 0.14, 0.24 | 0.54 | 1.03 | Now four |
| | No limit of four for an analyst | 0.17, 0.32 | 0.69 | 1.13 | Kept: this analyst never reached it, and it now bounds small reads too |
| | No read-ahead limit for an analyst | 0.19, 0.35 | 0.85 | 1.14 | Kept, as a share of memory that was not contested here |
| Link 92% full | None | 0.25, 0.41 | 3.46 | 13.8 | |
| | Long answers never give way | 0.27, 0.43 | 3.84 | 12.6 | Kept on [the trials of a minute](tail-latency.md): 2.5 against 9.3 |
| A node at 1% speed | None | 0.09, 0.17 | 0.82 | 0.68 | |
| | No hedging | 0.09, 0.19 | **5.57** | 0.70 | Kept |
| | Slowness forgotten at once | 0.09, 0.21 | 1.07 | 0.75 | Kept: it also cost a fifth more CPU |
| | No budget for hedges | 0.09, 0.17 | 0.78 | 0.67 | See below |
| Slow readers | None | 0.11, 0.51 | 1.24 | 2.39 | |
| | Read-ahead never dropped | 0.10, 0.28 | 0.95 | 1.38 | Kept: these readers never stop, and one that does would hold the quota |

A crowd of 2,000,000 an hour for 10 s, on a lake of six cores (commit 2ea174c). Nothing was refused in any of these:

| Change | Points p50, p99 | Small p99 | Largest gateway, MB | Verdict |
| --- | --- | --- | --- | --- |
| None, twice | 2.1, 11.0 and 2.1, 10.4 | 22, 23 | 221, 194 | |
| No limit of 32 requests | 4.5, 10.8 | 27 | 309 | Kept |
| One listener, not 32 | 1.4, 25.2 | 32 | 362 | Kept |
| No budget for hedges | 1.7, 10.8 | 24 | 194 | No effect again. Kept only until it is tried on sealed data, where a hedge rebuilds from parity |

The controllers on lateness were deleted before these trials and not tried beside them. The jitter in routing, the
window's ramp and the lapse of a turn were not tried.
