# 4400. A takeover spares the rival that its receipt calls hidden

**Status.** Fixed.

**Found by.** Seed 4411 of [the outside recorder](../an-outside-record-of-attempts.md#seeds-from-4401), at a34e44fd.

**How it showed.** Two sites had rival bytes for a field. While one was in maintenance, a higher attempt sent the other's bytes, and its receipt listed the closed site's field as hidden. That site served the field after its return, and requests for the key got `Conflict` for good.

**Cause.** An upload states its claims, and then the order that hides what it replaces. A returning site takes facts in turns, and took these in two. The claim said that the bytes were a repeat and that this site had been compared, so the site passed its field to the new attempt. The order then spared it, as it does any field of that attempt.
The limit of 50 facts for a call could part the two as well. So could the fix of [3552](3552-a-reinstatement-as-a-site-closes-is-not-told.md), for about an hour's commits.

**Fix.** No piece of news ends between an upload's claims and its orders, which are known by their stamps. Stating the order first would be plainer, but stored entries must keep their stamps.

**Cost.** None.

**Tests.** `a_takeover_with_one_rivals_bytes_hides_the_other_at_a_site_that_is` in `tests/simulation/cut_scenes.py`, and `test_no_piece_has_an_uploads_claims_without_its_order` in `tests/simulations/test_record.py`.
