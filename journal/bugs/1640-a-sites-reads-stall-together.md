# 1640. All of a site's reads stall together

**Status.** Open, and not traced. No answer was wrong.

**Found by.** [The mix at 500,000 requests an hour on 39 VMs](../the-whole-load.md#the-second-question-a-third-time). It has not been tried on one machine.

**How it showed.** While every request followed one running simulation, its site was calm for half a minute at a time, and points had a p99 of 0.33 s.
Then reads on all 13 of its nodes waited 3 to 6 s at once, and up to half of the requests were refused for the next 15 s. The VMs used about two of their six cores meanwhile.
Such spells began at about 0, 50, 90, 130 and 150 s of one run. In the last, one VM's reads waited 6 s, and three others' 2 s. Without a running simulation they were much rarer.

**What is known.** They also come when no slow machine is gone round. No node logged a slow `ReadShards`. The hosts took up to 3 cores from single VMs.

**A guess.** In this benchmark a quarter of a point's reads need a chunk from a neighbouring shard, so one stalled VM holds up reads on all the others. A node may hedge only one such call in 100.
At true size about 4% need a neighbour. Look first for one node whose log has a gap of that length.

**On one machine.** Seven nodes serve 40 points a second from sealed fields, and stall in turn for 2 s, never two at once. Of 2,550 points, about 900 are refused and 250 more wait over 1.5 s. If one node has all the stalls, no point is refused or waits that long. `test_nodes_that_pause_in_turn_hold_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py` is expected to fail.
