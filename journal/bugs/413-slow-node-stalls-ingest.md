# 413. One slow node or reader can stall ingest or sealing

**Status:** open, and not yet tried.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** By reading (B6, B7): a site of three nodes has no other node to take a slow one's copy. Sealing jobs that wait for slow readers may take every slot. A copy loses a whole
layer's work with its gateway. See [long links](../long-links.md) and [copying](../copy.md).

**Cause.** As above.

**Fix.** None yet.

**Tests.** None, since none has been reproduced.
