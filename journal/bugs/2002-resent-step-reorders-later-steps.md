# 2002. Resent step reorders later steps

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A run that only grows writes at two sites, and one of its steps is also sent to a third site that is cut off. When the cut heals, waiting subscribers hear days 4 and 5, and then day 3 as a `backfill`. In the record, a step came ten steps late.

**Cause.** `_first_for` in `gateway/following/merging.py` lets the repeated step wait for a copy of it at the end of another site's log, and reads that whole log in its own order, past the first site's earlier steps. The two uploads are compared only later, when the repeated step's turn comes.

**Fix.** A copy of a version that the subscriber has is brought forward alone. Two versions that both stay do not wait for each other.

**Cost.** None.

**Tests.** `test_a_resent_step_leaves_later_steps_in_order` in `tests/cluster/simulations/test_events_across_sites.py`.
