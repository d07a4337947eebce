# A correction passes over a copy that another site has lost

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A field was copied for a year to a site with `copies: 1`. Its node started once
on an empty folder, as when a disk is not mounted, so that the field was lost there. A correction at
the first site succeeded, hid only its own field, and lasted 28 days. When the disk was back, the
old bytes were readable again, and requests got `Conflict`. The promise: `replace` hides other bytes
at every site, and lasts as long as their copies (M8).

**Cause.** `Comparer._compare` in `gateway/simulations/comparing.py` leaves out a field whose digest
no node can give. `Committer._rivals` goes only by digests, so that site gets no order, and its
expiry is not inherited.

**Fix.** A correction counts a key that another site has, with no digest, as a rival
(`Committer._recognize_lost`). So it is hidden, and its expiry is inherited. It is left alone if its
step's checksum shows the same bytes.

**Cost.** One more call to each site that has lost such fields. Where the checksum cannot tell,
`replace` hides a lost copy even of the same bytes. The field that was sent then lasts as long as
that copy.

**Tests.** The two tests of corrections in `tests/cluster/failures/test_lost_copies.py`.
