# A waiting part that was lost is not restored by sending it again

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** At a site with `copies: 1`, a part was `pending` when its disk was replaced. Its
writer sent it again, and got `pending`. The other part then got `saved`, but the first part's
fields were lost. The promise: what is acknowledged can be read, and ingesting a lost field again
restores it (B1, R8).

**Cause.** `Parts._is_staged` in `gateway/writing/committing/parts.py` finds a part with the same
digest waiting, and drops the new bytes without asking whether the old ones can be read. Nor does
the commit ask.

**Fix.** None yet. Verify a waiting part's fields when it is sent again, and stage the new ones in
their place if any is lost.

**Tests.** `test_a_waiting_part_that_was_lost_can_be_sent_again` in
`tests/cluster/failures/test_lost_copies.py` is expected to fail.
