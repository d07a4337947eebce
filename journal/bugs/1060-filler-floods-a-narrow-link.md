# 1060. Reconnecting floods a narrow link

**Status:** fixed.

**Found by** pausing a site's gateways for 4 s, over real TCP at 100 Mb/s.

**How it showed.** About 200 MB crossed the link once they were back, and a point waited 7 to 8 s.

**Cause.** Each new connection was sent 0.5 or 2 MiB of filler at once, whatever the path could carry.

**Fix.** [Filler goes in rounds](../streaming-basins.md#filler-that-asks-the-kernel) that back off at the first queue or loss. In two runs 1 and 19 MB crossed in 20 s, and the slowest point took 0.1 s.

**Cost.** Windows on a wide link take some seconds to open. A gateway of the earlier release still sends its filler at once.

**Tests.** `tests/transport/test_filler.py`.
