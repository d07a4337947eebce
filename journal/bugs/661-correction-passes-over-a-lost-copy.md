# A correction passes over a copy that another site has lost

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A field was copied for a year to a site with `copies: 1`. Its node started once
on an empty folder, as when a disk is not mounted, so that the field was lost there. A correction at
the first site succeeded, hid only its own field, and lasted 28 days. When the disk was back, the
old bytes were readable again, and requests got `Conflict`. The promise: `replace` hides other bytes
at every site, and lasts as long as their copies (M8).

**Cause.** `Comparer._compare` in `gateway/simulations/comparing.py` leaves out a field whose digest
no node can give. `Committer._rivals` goes only by digests, so that site gets no order, and its
expiry is not inherited.

**Fix.** None yet. With `replace`, count a key that has a place at another site and no digest as a
rival, as `sort_out` does for a lost field at the writer's own site.

**Tests.** `test_a_correction_hides_and_outlasts_a_copy_that_is_lost` in
`tests/cluster/failures/test_lost_copies.py` is expected to fail.
