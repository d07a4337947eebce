# A resumed subscriber hears of a rival after its step's last withdrawal

**Status.** Fixed.

**Found by.** [The reference model](../reference-model.md), with seed 64592.

**How it showed.** A correction settled two rivals, which is one change with two events: the loser's withdrawal, and the winner again. A subscriber stopped between them, and the winner was then withdrawn.
On resuming, it heard that withdrawal, and last of all the loser as an expired backfill.

**Cause.** A change's events follow from all that was heard before it. The merge let the other site's change go between two of them, so the loser came again as the version that stays.
Its withdrawal was then skipped, since the position had it as heard.

**Fix.** A change that a position has begun is finished before any other.

**Cost.** None.

**Tests.** `test_a_subscriber_that_stopped_within_a_change_hears_the_rest_of_it_first` in `tests/gateway/test_merging.py`.
