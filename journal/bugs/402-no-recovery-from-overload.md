# 402. An overloaded site does not recover while the load lasts

**Status:** fixed, as far as one machine shows.

**Found by** a model running the lake on [separate machines](../separate-machines.md).

**How it showed.** 300 nodes held 500,000 requests an hour. After one machine's power cut they stayed overloaded until the load fell (B6). A flood of basins [was not shed](../overload.md) either.

On one machine it takes many gateways. With two, the site refused and recovered. With 13 gateways and 12 nodes on four cores, it refused nothing while points went unanswered.

**Cause.** A gateway judged an overload only by its own queue. Each of 13 gets a few requests a second, whose turns lapse after 0.5 s, so no queue formed and all the work piled up at the nodes.
Each gateway also ran 48 large answers, and those that began first kept all the reading ahead, so later ones read one batch at a time.

**Fix.** A gateway notes the calls to its site's nodes that are a second past their first hedge. While those of a crowd of analysts stay so, it refuses new requests for the site's fields, and now [only the excess](../refusing-only-the-excess.md).
The crowd is 12 for small reads and 32 for bulk ones, [counted over the site's gateways](720-four-analysts-make-a-site-refuse-points.md). Bulk reads refuse only large answers. Reading ahead is shared equally.

We did not refuse by the wait for a batch's turn, since a few long downloads would then shut out every basin. Rebuilds were [priced later](../reads-round-a-machine.md).

`benchmarks/overload.py` offered 75 requests a second of the mix, on ten years at nside 32 in stripes of 8+3. Three nodes were killed at 25 s, and started again at 40 s.
Each column is one run, on cores that other work was also using, so only large differences count. Waits are p50 and p99 of answered requests, in seconds.

| Due from | Before | After |
| --- | --- | --- |
| 0 s | 0.04, 0.28 | 0.03, 0.28 |
| 30 s | 19, 30 | 2.8, 4.7 |
| 40 s | 6.0, 30 | 0.81, 4.7 |
| 50 s | 0.89, 13 | 0.03, 0.34 |
| 60 s | 0.54, 10 | 0.03, 0.24 |
| 90 s | 0.03, 0.27 | 0.05, 0.96 |
| Refused, of 7,624 | 0 | 551 |
| No answer in 30 s | 415 | 0 |

So the old code did recover here, 50 s after the nodes' return, where the 300 nodes never did. Those have not been run again.

| 30 full basins a second, for 40 s | Before | After |
| --- | --- | --- |
| Answered a second | 4.0 | 10.1 |
| Their waits | 24, 30 | 9.3, 17 |
| Refused, of 1,250 | 198 | 832 |
| No answer in 30 s | 665 | 0 |

We did not time the two changes apart.

The first trial was run again once the crowd was counted over the site's gateways, with 13 gateways and 12 nodes on four shared cores. It refused 355 of 7,624 requests, and left none unanswered.
Waits were 0.04 and 0.28 s before the kill, 1.05 and 4.9 s from 40 s, 0.06 and 0.78 s from 50 s, and 0.04 and 0.37 s from 60 s. The flood of basins was not run again.

**Cost.** A crowd's requests that would have waited out a stall of several nodes now get 429. Three or more large answers at one gateway each read less far ahead than the first ones did.

**Tests.** `test_a_site_whose_nodes_are_behind_refuses_until_they_have_caught_up` in `tests/cluster/reading/test_sharing.py`, and the last two in `tests/gateway/test_overload.py`.
