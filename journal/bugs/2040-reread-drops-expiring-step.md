# 2040. Reread drops expiring step

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A request begins before a step expires, and waits for a slow site while a field that it does not ask for is withdrawn. `date=all` gives 5 of 6 steps as whole, and a range is refused as `expired`. Without the withdrawal both give 6.

**Cause.** `_share_orders` withdraws the first result, and its `Reread` has no kept snapshot, so steps that expired after its mark are gone (`SiteReads._view_for`). Only `as_of` requests report `lapsed`.

**Fix.** A small result whose steps may expire stays pinned until the answer ends, and is noted in the catalog before it is read again. See [the decision](../one-call-keeps-its-snapshot.md). A site that must be read *anew*, after a move or a restart, still takes a new snapshot, which rightly lacks what has expired by then.

**Cost.** One more call to such a site, and two catalog entries if it is read again.

**Tests.** `a_step_that_expires_while_an_order_is_shared_is_delivered` in `tests/simulation/one_call_scenes.py`.
