# The last minute of a clock's jump

## The problem

After a whole site had rebooted, a gap of under a minute passed for the reboot's length. So [clocks that were 30 s ahead expired a step 30 s early](bugs/111-clocks-ahead-across-a-restart.md).
A wrong time of any size was also believed after three days.

## The options

| Option | Clocks that stay 30 s ahead | A site that never had a jump or an outage |
| --- | --- | --- |
| Keep every step for a minute longer | Nothing expires early | Every step is 60 s late |
| Doubt the gap, and catch up by 1% as for any jump | 30 s early after 50 minutes | On time |
| **Doubt the gap, and catch up only until a minute behind** | Nothing expires early | On time |

Only the last was built. A difference of 2 s or less is still caught up, since the nodes' counts are no more exact than that.
Only `accept-clocks` ends the last minute, or believes a jump of over an hour.

## What it costs

Nothing tells a reboot of 30 s from clocks that are 30 s ahead, so any safe rule delays expiry after a reboot.
The promise check allows expiry 4 s. We kept that limit, and the simulator now runs `accept-clocks` before its last reads, as the manual says, at each site that was wholly down after a gateway's machine had lost power.

We first did so only after a power cut of the whole site. Seed 1 then failed with a lag of 50 s: the simulator had cut the power of nodes on the gateways' machine, and later killed the site.
That also showed that the last note could be from an earlier boot, so a gateway now writes one as soon as it has rebooted.

That act makes the check [weaker](checks-under-the-explicit-rules.md). So the simulator first measures the delay, and fails if the outages do not explain it.
