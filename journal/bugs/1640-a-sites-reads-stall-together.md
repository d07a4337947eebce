# 1640. All of a site's reads stall together

**Status.** Fixed.

**Found by.** [The mix at 500,000 requests an hour on 39 VMs](../the-whole-load.md#the-second-question-a-third-time). It has not been tried on one machine.

**How it showed.** While every request followed one running simulation, its site was calm for half a minute at a time, and points had a p99 of 0.33 s.
Then reads on all 13 of its nodes waited 3 to 6 s at once, and up to half of the requests were refused for the next 15 s. The VMs used about two of their six cores meanwhile.
Such spells began at about 0, 50, 90, 130 and 150 s of one run. In the last, one VM's reads waited 6 s, and three others' 2 s. Without a running simulation they were much rarer.

**Cause.** Hedges are paid from a budget, so that overload does not double itself. A silent machine drained that of every node that needed its shards, and the gateway's too.
The gateway's hedge was free only for the first node that had been late, which might have recovered. So all machines looked slow, and the site rationed.
With free hedges at the nodes alone, 131 to 311 points were still refused, and at the gateway alone 164.

**Fix.** Gateways and nodes note since when each machine has left their small calls unanswered (`flow/silence.py`). After 0.35 s, going round it costs nothing, unless more than two machines are silent.
A busy machine still answers some calls, so overload is rationed as before. We first tried 0.1 s, but machines that all stall for 0.1 to 0.3 s now and then did 28% more work.
On one machine, none of 2,549 points was then refused or waited over 1.5 s. Only the 39 VMs could confirm that their spells had no other cause.

**Cost.** Rebuilding a silent machine's shards is no longer limited to a tenth of the load.
We ran `benchmarks/overload.py` once each, with three sites of six nodes, on a machine that was busy with other work. So it shows only that overload still collapses nothing.

| Requests a second | Answered a second, at 00f00b94 and after | Points' p99, in seconds |
| --- | --- | --- |
| 40 | 43, 43 | 0.18, 0.14 |
| 640 | 255, 333 | 6.1, 1.7 |
| 80, with a node killed for 8 s | 85, 83 | 0.20, 0.43 |

**Tests.** `test_nodes_that_pause_in_turn_hold_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py`. The fix has since given way to [one rule for slow disks](../going-round-by-waits.md), which passes the same test.
