# Two sites forget that they hold other bytes for a key while one has lost its field

**Status.** Fixed.

**Found by.** Reading the code for the mistake of [661](661-correction-passes-over-a-lost-copy.md).

**How it showed.** In a test without servers, two sites had noted that they hold other bytes for a
step. One field then had no digest, as when a disk is not mounted, and the note was cleared. Nothing
would note it again when the disk returned, until a request read both sites. So with one of them
silent, the other's bytes would have passed for the only ones.

**Cause.** `Reconciler._differing` took a lost field for an absent one.

**Fix.** A rivalry stays while either field is lost. Withdrawing or correcting it ends the rivalry.

**Cost.** None.

**Tests.** `test_a_rivalry_stays_while_either_field_is_lost` in
`tests/simulations/test_between_sites.py`.
