# The snapshot of a copied step that was being reinstated is refused

**Status.** Fixed. The fix of [770](770-withdrawal-at-two-sites-seen-half-done.md) caused it, and it was never released.

**Found by.** A model testing the new rules on real processes.

**How it showed.** An answer was read while only one of a step's two holders had reinstated it. The answer was right, but its snapshot always got 503.

**Cause.** The lagging site was read with the order added, but asked for its digests without it.

**Fix.** Both calls name the same orders.

**Tests.** The second test of `tests/cluster/simulations/test_withdrawing_a_split_step.py`.
