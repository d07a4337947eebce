# 402. An overloaded site does not recover while the load lasts

**Status:** open, and not yet tried.

**Found by** a model running the lake on [separate machines](../separate-machines.md).

**How it showed.** 300 nodes held 500,000 requests an hour. After one machine's power cut they stayed overloaded until the load fell (B6). A flood of basins [is not shed](../overload.md) either.

**Cause.** Not known.

**Fix.** None yet. It must first be reproduced on one machine.

**Tests.** None, since it has not been reproduced there.
