# 413. One slow node or reader can stall ingest or sealing

**Status:** the first is fixed. The other two are real, and are the price of a promise.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** By reading (B6, B7), three ways:

1. Sealing jobs that wait for a slow reader take every slot. A test on real processes showed it: with one stalled reader and eight runs that had partly expired, a new step was not sealed in 60 s.
2. A site of three nodes ingests at the pace of the slowest. See [long links](../long-links.md).
3. A copy loses a whole layer's work with its gateway. See [copying](../copy.md).

**Cause.** A stripe that leaves out expired fields is recorded only once older requests have ended, and its job counted as running meanwhile.
Three nodes have no other to take a slow one's copy. A copy commits a layer at a time, since less would show half steps.

**Fix.** A job whose stripe is built leaves its slot to new volumes. Jobs that drop expired fields still count each other, since each takes room for a second stripe.

The other two cost only time. To go on without the slow node, a site would have to acknowledge two copies while it could have three. The manual says so, and to add a node or stop the slow one. Reads do not wait.
A copy that loses its gateway goes on by itself at another, from its last commit, and ends with the same bytes.

**Cost.** None.

**Since then.** We weighed counting a node as down once it is seconds late. It already is after 2.5 s of silence, or a write of 7.5 s. A lower limit would give up the third copy for speed, so it stays.

**Tests.** `test_stripes_that_wait_for_a_slow_reader_hold_up_no_other_sealing` in `tests/cluster/upkeep/test_expiry.py`, `test_a_slow_node_of_three_holds_up_the_acknowledgement_and_no_read` in `tests/cluster/writing/test_uploads.py`, and `test_it_ends_with_the_same_bytes_despite_a_cut_dead_gateways_and_a_withdrawal` in `tests/cluster/simulations/test_copy.py`.
