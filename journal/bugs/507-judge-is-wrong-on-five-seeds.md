# 507. The judge is wrong on five seeds

**Status:** open.

**Found by** the simulator.

**How it showed.** Seeds 1303103, 1200609, 3261, 870245 and 951013 broke a rule on their commits although the lake did no wrong. See [open seeds](../open-seeds.md). So did [1303710](121-full-site-never-frees.md).

**Cause.** One rule tells fields apart by their values, and two days can be equal. Others do not allow for an outage.

**Fix.** None yet. Each rule needs one as strict in its place, which someone else checks.

**Tests.** None.
