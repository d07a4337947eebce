# 2657. Another site's lost withdrawal undoes a later upload

**Status.** Fixed for withdrawals. Open for a takeover at another site.

**Found by.** Reading the fix of 2656.

**How it showed.** Orca takes a withdrawal of Kestrel's step. Kestrel goes back to a backup while Orca is down, and a higher attempt sends the step again unchanged. When Orca returns, the step is hidden. `reinstate` brings it back.

**Cause.** The withdrawal names the last entry of Kestrel's that its caller saw, but not that entry's era.

**Fix.** A withdrawal carries the eras of its entries. A site that has not passed its own goes by the time, as in [2656](2656-a-relearnt-order-undoes-a-later-upload.md). Times alone would let a slow clock at another site spare fields with no restore at all.

**Cost.** None. A takeover's order has no entries, so it still hides a field that a restored site has been sent again. That needs a backup from before the other site's first step of the run, and the lower attempt's bytes then stay at that site.

**Tests.** In `tests/cluster/failures/test_relearning.py`, `test_another_sites_withdrawal_spares_what_a_takeover_has_sent_again`. Its twin for a takeover is expected to fail.
