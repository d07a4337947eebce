# 2504. A note of equal bytes has no era

**Status.** Fixed.

**Found by.** Reading the fixes of subscriptions.

**How it showed.** Two sites had saved equal bytes. One was created again, and saved other bytes for that field under the same number. The other's note took them for equal, so no subscriber heard of them, and a read during a maintenance missed the rival.

**Cause.** `SameBytes` named a version by its site, log and number, which a site uses again in a new era.

**Fix.** From format 6 on, a note names the era too. Earlier notes cannot be given one, and stay as they are.

**Cost.** None.

**Tests.** `test_a_note_of_equal_bytes_does_not_hold_for_a_site_that_was_created_again` in `tests/gateway/test_meaning_of_a_place.py`.
