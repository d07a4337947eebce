# 108. A correction misses a silent site, or expires before its copy

**Status:** fixed.

**Found by** a model testing simulations.

**How it showed.** A field was corrected while the site with its one-year copy was down. That site later hid the copy, and the correction expired with the original.
If the silent site had the original, it never hid that, and requests got `Conflict` (B1, M8).

**Cause.** Only the holder knows which bytes it has and until when, and the correction went ahead without it.

**Fix.** `replace` gets `Unavailable` while a site that is known to have had the run is silent, as `withdraw` does.
Hiding by key at the silent site was weighed and dropped: two corrections across a cut would hide each other.

**Cost.** Availability. Such a run cannot be corrected across a cut, even if its steps at the silent site have expired. Attempts still go ahead.

**Tests.** `tests/cluster/simulations/test_attempts.py`.
