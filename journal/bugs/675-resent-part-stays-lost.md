# A waiting part that was lost is not restored by sending it again

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** At a site with `copies: 1`, a part was `pending` when its disk was replaced. Its
writer sent it again, and got `pending`. The other part then got `saved`, but the first part's
fields were lost. The promise: what is acknowledged can be read, and ingesting a lost field again
restores it (B1, R8).

**Cause.** `Parts._is_staged` in `gateway/writing/committing/parts.py` finds a part with the same
digest waiting, and drops the new bytes without asking whether the old ones can be read. Nor does
the commit ask.

**Fix.** A waiting part that comes again has its fields read, and those with no sound copy are
restored in their places. So are saved fields that it repeats. No rule of the catalog changes.

**Cost.** A part that is sent again reads its earlier fields once. A first part is unchanged.

**Tests.** `test_a_waiting_part_that_was_lost_can_be_sent_again` in
`tests/cluster/failures/test_lost_copies.py`.
