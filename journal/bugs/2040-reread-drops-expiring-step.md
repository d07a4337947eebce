# 2040. Reread drops expiring step

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A request begins before a step expires, and waits for a slow site while a field that it does not ask for is withdrawn. `date=all` gives 5 of 6 steps as whole, and a range is refused as `expired`. Without the withdrawal both give 6.

**Cause.** By reading: `_share_orders` withdraws the first result, and its `Reread` has no kept snapshot, so steps that expired after its mark are gone (`SiteReads._view_for`). Only `as_of` requests report `lapsed`.

**Fix.** None has been tried.

**Tests.** `test_a_withdrawal_during_a_request_drops_no_expiring_step` in `tests/cluster/failures/test_one_snapshot_a_call.py` is expected to fail.
