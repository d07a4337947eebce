# 631. A copy opens a private run under a published name

**Status:** fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** Two runs of a project had one `stream` name, at two sites, and one was published. Copying the other to that site opened it to all, for good (A5).
A published run that is copied the other way is private at its target. The fix of [115](115-one-name-changes-two-runs.md) left both.

**Cause.** A site publishes a name as a whole, and whatever is saved under it later shares that.

**Fix.** A run that has begun and is not published gets `Conflict` under a published name, and is not opened by another site's publication of that name. Since format 5, so do new keys: see [owners and publishing](../owners-and-publishing.md).
The other way, a published run gets `Conflict` under a name that holds a private one there.

**Cost.** Two runs with one `stream` name can share a site only if both are published, or neither is. The refusal says to publish the other first.

**Tests.** `tests/cluster/simulations/test_amending.py`.
