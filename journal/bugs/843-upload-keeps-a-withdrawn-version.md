# An upload becomes a readable copy of a withdrawn version

**Status.** Fixed. [Version identity](../version-identity.md) caused it, and it was never released.

**Found by.** A model testing the new rules on real processes.

**How it showed.** An upload repeated another site's bytes, and waited for a slow third site. Meanwhile those fields were withdrawn. The upload's could then be read, but subscribers last heard that they were withdrawn.

**Cause.** It took the version from an answer that was older than the order, which its own site had already obeyed.

**Fix.** An upload that repeats other sites' bytes asks again if any answered before it knew an order or an urgent claim.

**Tests.** `tests/simulations/test_copies.py` tests that condition, and not the whole race.
