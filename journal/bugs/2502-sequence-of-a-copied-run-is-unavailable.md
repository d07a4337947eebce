# 2502. A sequence of a copied run is unavailable

**Status.** Fixed.

**Found by.** A model testing the fixes of subscriptions.

**How it showed.** Resuming one variable of a copied run from a `sequence` got `Unavailable`, with all sites up.

**Cause.** Since the fix of [2002](2002-resent-step-reorders-later-steps.md), the merge may need more than one change of a log before it moves. `Follower._find` first asked for one, raised its limit, and then took the new limit for the one that had brought nothing.

**Fix.** It looks again with the higher limit before it gives up.

**Cost.** None.

**Tests.** `test_one_variable_of_a_copied_run_is_resumed_from_each_sequence` in `tests/cluster/simulations/test_events_across_sites.py`.
